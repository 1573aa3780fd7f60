# The client's launch path

## Problem

The main job reads 1.7 GB of JSON Lines (50,000 lines) on the cores that the cluster needs. A program's home shard
depends on the job number, and without `--job-id` the job is found by a hash of all inputs, so no launch can precede a
full read of the file. A bad line in the middle should not leave half a job running either.

## Design: two parallel passes

Pass 1 parses, checks ids and hashes. Pass 2 reads again, compresses and launches. Up to 16 threads `pread` chunks of
512 KiB into reused buffers, and the consumer takes the chunks in file order. Each home shard has a task with two
batches in flight; a batch is whatever queued meanwhile, so the first ones are small and need no timer. One semaphore
bounds the unacknowledged bytes.

Not built: keeping pass 1's launches in memory (unbounded, and compression would delay the first launch), and launching
during the only pass (needs a job id, and a bad line leaves a partial job).

## Measurements

32 cores shared with builds and other clusters, file in the page cache. "Null cluster" is a server of 16 nodes and 64
shards that acknowledges at once and returns a result of about 1 KB.

| Step, null cluster, load average 20, system allocator | Wall | CPU |
|---|---|---|
| Pass 1 alone (4 runs) | 70 to 101 ms; 522 ms in a first run | 0.7 s; 2.4 s |
| Both passes, all launches and results (2 runs) | 0.40 s, 0.62 s | 5.9 s, 6.5 s; 125 MB peak RSS in a third run |
| Import of 1.6 million records, 403 MB | 0.66 s | 8.1 s |

Pass 1 is about 3% of a 3 s job, so validation before launch is not optional. In the profile, zstd's histogram and
Huffman coding take about 38% of the client's CPU, the kernel's copies 7%, and JSON string scanning 4%. What is left to
gain is in the compression of inputs.

| `meshvm run`, null cluster, load average 70, mimalloc | 50,000 programs: wall (3 alternating runs) | Peak RSS | One program (mean of 30) |
|---|---|---|---|
| 32 runtime workers | 3.46, 2.34, 2.55 s | 304 to 322 MB | 41 ms |
| 32 workers, no huge pages | 2.54, 2.36, 2.69 s | 172 to 194 MB | 40 ms |
| 8 workers (chosen) | 2.20, 1.79, 2.20 s | 279 to 303 MB | 24 ms |
| 8 workers, no huge pages | 2.30, 2.46, 2.49 s | 160 to 163 MB | 25 ms |

`meshvm --version` took 19 ms under a similar load. On a real cluster, page clearing was 15% of the client's profile
(load average 100, 12 s of CPU, 499 MB). The guess that mimalloc's huge pages cost time was not confirmed: turning them
off saves memory, multiplies the page faults by about eight and gains no CPU time.

## Compression without a match search

No gain, because the time is in the Huffman coder. Mean of 2,000 lines of the main job, two runs on a busy machine;
every setting compressed to 63.0%.

| zstd, Huffman literals on | Compress, µs | Decompress, µs |
|---|---|---|
| level 1 (kept) | 46.0, 32.8 | 21.6, 17.3 |
| level -7 | 31.5, 36.6 | 17.4, 19.2 |
| level -1000 | 30.6, 35.4 | 17.3, 19.2 |

## A cheaper first pass

Pass 1 needs only the ids, but a malformed line must start no program. So it checks the containers of each line without
encoding them, except in a line that might exceed the size limit. The ids are hashed once, and stay in file order.

| Client's user CPU time (s), 6 nodes, TLS, load average 70, alternating runs | `4107210` | Now |
|---|---|---|
| 10,000 inputs of the main job (350 MB) | 0.80, 0.83, 0.82 | 0.90, 0.90, 0.74 |
| 6,000 inputs of 300 small dicts | 1.99, 2.20, 2.20 | 1.62, 1.56, 1.64 |
| 200,000 inputs of one field | 0.77, 0.74, 0.77 | 0.55, 0.59, 0.60 |

The main job gains nothing, because its time is in zstd. For small dicts, over half of the conversion is jiter's cost per
token, so checking is only 1.6 to 2.7 times as fast as encoding. A filter for duplicate keys and a path for short integers
removed 11% of the encoder's instructions for a record. One codegen unit for jiter gained nothing; the guess came from the
profile of a build without LTO. Keeping pass 1's documents would save the second parse, but only up to a memory limit.

For programs of one hop, 2 million cost the client 11.0 CPU-seconds and the nodes 164, against 0.95 and 12.5 for 200,000
(one run each). In a profile of one node, the checkpoint thread had 24% of the larger job, and none of the smaller.

With `--partitions`, the client's peak RSS was 127 MB for 200,000 and 301 MB for 2 million. Counting 512 bytes per launch
against the window gave 130 and 261 MB. Counting the entries of a result batch against its size, and
[limiting the unfinished programs](large-jobs.md#cpu-per-program), together gave 86 and 121 MB in one run.

## Polling for results

One long poll per shard would cost one request per result in a large job. A shard's task therefore sleeps up to 100 µs for
each shard that is being polled, which aims at 10,000 requests a second in all. The sleep shrinks with the number of
unfinished programs and is zero for fewer than 40. The alternative without pacing was not measured.
