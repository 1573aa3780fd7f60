# The custody chain, and what a checkpoint writes

## Problem

Logging the 34 KB state on three disks at every stop is 120 GB for the main job. Commit `85611a5` does that.
Figures for it are in `benchmarks.md`.

## Steps

Disk bytes are exact counters, so they are comparable even where the machine was too busy to compare times.

| Change | Disk per main job | Its own effect |
|---|---|---|
| `85611a5`: the full state at every stop | about 130 GB, extrapolated from 10,000 programs | |
| Log the changed 8-byte words of the image; never log the input again (`9069724`) | 4.2 GB of log, 2.4 GB of checkpoints | 5,000 programs: 114 KB per stop became 3.7 KB, and 5.5 s became 1.1 s (one run each). A link averages 325 bytes, results included. |
| Key links by log index, and let them point into their entry instead of copying them | no change | It was meant to keep the memtables below their limit. It did not: the import had left them nearly full. |
| A checkpoint leaves young links and inputs in the log and lists them in its manifest; a large import ends with a checkpoint | 4.0 GB of log, no checkpoint | The two were not measured apart. In 25 s of sustained load, checkpoints wrote 0.9 GB beside 14.5 GB of log. |
| LZ4 instead of zstd for commands, in blocks of 12 KB | 4.6 GB | See `cpu-per-stop.md`. Blocks cost 0.2 GB of it. |

Of the 4.6 GB, 3.1 GB are three copies of the launch inputs, which zstd brings to 61% of their size.

## Not built

- **Erasure coding or two copies of the inputs** would save 1.0 to 1.5 GB. The disk wrote 2.6 GB/s and was busy only in the first two
  seconds, while the CPU and memory were busy throughout, so it could gain at most about 0.5 s of 6.
- **XOR with byte masks** for deltas. Plain runs of words are a `memcpy`, and the entry's compression removes the zeros.

## Collection

The first collector had every shard ask every home every 2 s. That is quadratic in the shard count: at 400 nodes it would be about
450,000 requests per second, and a job on 400 nodes did not finish. Now a node asks 16 homes per second, plus one per 128 of its own
stops, and its leaders share the answers. A busy shard postpones its sweep until links take a third of the memtables; sweeping and
deleting had been about 4.5 µs of the 88 µs per stop on the core's thread.
