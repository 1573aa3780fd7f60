# CPU per stop, and the roofline of the main job

## Problem

The target is half of Valkey's 4 to 5 s. The first version took 8 s and 150 µs of CPU per stop, although a stop takes 3 µs in the VM's own
benchmark and a 34 KB frame 12 µs in the transport's.

## The machine

Measured with small C loops and `dd` on 32-vCPU AMD EPYC VMs. The host is shared.

| Resource | Figure |
|---|---|
| A fixed integer loop on 1, 8 and 32 threads | 0.19, 0.32 and 0.43 s: 32 vCPUs do the work of about 14 cores |
| Copying 34 KB blocks, all threads together | 28 to 36 GB/s, reached at 8 threads |
| A dependent load in 1 MB, 4 MB and 256 MB (busy machine) | 22, 151 and 455 ns: the shared L3 cache hardly helps |
| The first touch of memory (busy machine) | 0.7 ms per MB, or 3.9 ms with huge pages |
| 16 writers with `O_DSYNC` | 2.6 GB/s |

## Roofline

The job moves 40 GB of state. A socket copies each byte twice, which is 2.4 s at 33 GB/s before any other work. Framing copied it twice more.
The 4.6 GB of log take 1.8 s, in parallel. So **no design that sends the state through sockets at every hop reaches 2.2 s here.** Valkey's
driver keeps the state in one process and pulls 3 KB per stop.

The control experiment agrees: with the inputs cut to 1 KB, the same job took 3.8 s and 70 µs per stop, against 7.6 to 7.9 s and 134 to 152 µs
in the same sandbox.

## Changes to the core

Times on the development machine varied too much to compare, so each gain is the change's share of a profile, in µs per stop. Together they
took the core's own work from 88 to about 54.

| Change | Before | After |
|---|---|---|
| Followers append record writes and sort them later | 8.9 | 5.1 |
| Leaders keep each scanned partition in one buffer, instead of merging memtables and LMDB; XXH3 instead of CRC-32 per stored value | 16.2 | 5.6 |
| LZ4 instead of zstd for commands and results | 9.9 | 4.5 |
| Links are swept lazily | 4.5 | 1.0 |

On a quiet machine the total fell less than that: 134 µs before the last three changes, and 122 to 138 µs after them. The likely reason is that
the job is bound by memory traffic, so cycles saved in one place are spent waiting in another.

## Tried without gain

Single runs of `main` on a quiet machine.

| Option | Wall time (s) | Reference (s) |
|---|---|---|
| 30 nodes instead of 16 | 6.3 | 6.8 |
| 30 nodes with one shard each; 22 nodes with two | 5.9; 6.0 | 6.7 |
| No I/O threads, 32 and 24 nodes | 9.2; 7.4 | 7.6 to 7.9 |
| The allocator never returns memory | 7.7 | 7.6 to 7.9 |

Fewer shards batch better, but leave no room to grow, so the default stays at four per node. Fetching instead of moving is in `placement.md`.

## Next steps

[Leaving the input at the home](remote-input.md) removes the 40 GB, and [batching rounds](batching.md) most system calls.
