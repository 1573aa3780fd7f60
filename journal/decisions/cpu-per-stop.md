# CPU per stop, and the roofline of the main job

The fourth pass is in [leader-path.md](leader-path.md).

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

## Roofline with carried inputs

The job moves 40 GB of state. A socket copies each byte twice, which is 2.4 s at 33 GB/s before any other work. Framing copied it twice more.
The 4.6 GB of log take 1.8 s, in parallel. So **no design that sends the state through sockets at every hop reaches 2.2 s here.** Valkey's
driver keeps the state in one process and pulls 3 KB per stop.

The control experiment agrees: with the inputs cut to 1 KB, the same job took 3.8 s and 70 µs per stop, against 7.6 to 7.9 s and 134 to 152 µs
on the same machine.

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

## Roofline with inputs at the home

[Leaving the input at the home](remote-input.md) removes the 40 GB, and [batching rounds](batching.md) most system calls.
That brought `main` level with Valkey. Twice its speed is 2.1 s, and two limits remain:

| Limit | Seconds |
|---|---|
| 4.6 GB of log, of which 3.9 GB are three copies of the compressed inputs, at the 2.6 to 3.1 GB/s that the disk reached | 1.5 to 1.8 |
| 92 µs of CPU per stop on all 32 vCPUs, without any idle time | 3.2 |

The measured 4.3 s are about 1.7 s in which the disk is saturated, 2 s in which 22 to 28 vCPUs run stops, and 0.6 s in which
the last long programs finish. For 2.1 s, a stop could take at most 60 µs with every vCPU busy from start to end. One
profile, on 28 nodes of a busy machine, has no part that is large enough:

| Part | Share of the CPU time |
|---|---|
| The kernel's work for the log, mostly the first touch of page cache | 17% |
| The VM, for two runs of each stop | 15% |
| Applying entries on three replicas | 13% |
| Encoding and decoding messages, launches included | 9% |
| Socket system calls | 8% |
| Building the link and the log record | 7% |
| The client: parsing and compressing 1.7 GB | 6% |
| Admission, acknowledgements, partition copies, Raft and the rest, each below 3% | 25% |

Valkey's driver needs 45 µs because it runs native code, keeps every state in one process and sends nothing between stops.
A design that commits the custody of each hop on three replicas pays the third, fourth, fifth and sixth rows on top.

In `hot`, a fifth of the stops pass through one thread at about 30 µs each, which is the whole wall time. In `scan`, the VM
alone takes 73 µs per stop for 256 records, more than Valkey's total of 62 µs.

## Considered and not built

| Option | Reason |
|---|---|
| Erasure coding of inputs | It would halve the first limit, not the second. Replicas would no longer have identical entries, and a home could not serve a part alone. |
| `O_DIRECT` for the log, or dropping its pages | It would save up to the first row. But links and inputs are read back from the log after a failover, and would then come from the disk. |
| Vectored frames without copies | Estimated at 5%, mostly for launches. |

## Second pass: allocation, input parts and bytes per leg

The goal was half the CPU per stop. **It was missed.** Three runs on one machine took 73, 75 and 80 µs, against 89, 89 and 77 µs before.
With TLS and relays they took 134 and 129 µs, against 124 and 165 µs. The later build also has the workers for long stops.
A state that crosses hosts has 40% fewer bytes.

All runs are `bench main --programs 6000 --zipf-exponent 0` with one seed and the log on tmpfs. "Batched" is 6 nodes. "Relayed" is
`--nodes 9 --tls --rate 400 -- --relay-threshold 3`. The machine had a load of 55 to 170 on 32 vCPUs and no hardware counters. So
the builds ran simultaneously, and most gains are a function's samples in `perf`, in µs per stop. Relayed totals ranged from 124 to 574 µs,
because a starved node batches more.

| Change | Measure | Before | After |
|---|---|---|---|
| The first hop copies up to 256 bytes of short strs out of a large input | Parts requested per stop; 0.94 of the programs leave their input at home | 0.963 | 0.933 |
| | Programs that request their whole input | 16% | At most 1% |
| A part travels on only while parts are reused, and after every seventh stop | Bytes per state, together with the row above | 3,367 | 3,198 |
| The source compresses a state that crosses hosts, and relays pass the bytes on | Bytes per state | 3,198 | 2,019 |
| | Compression and decompression | 3.1 | 9.5 |
| A stack of freed blocks per thread and size, in front of mimalloc | Allocator, batched | 10.3 to 11.9 | 4.3 to 5.1 |
| | Allocator, relayed | 14.2 to 20.0 | 5.8 to 5.9 |
| A stop loads its partition copy into the CPU cache before it runs | The VM and the lookup of the copy, batched; one pair | 15.3 | 13.4 |
| A 32 KiB buffer below rustls, which reads 4 KiB per system call | `recv`, relayed; one pair | 14.1 | 12.3 |
| The ledger frees an empty outbox tree | Applying entries, relayed, together with the allocator; one pair | 28.2 | 25.6 |
| Messages share a frame | Header bytes of each further message; the CRC's time fell within the noise | 9 | 0 |

**Input requests.** The guess was 1.25 requests per stop, because a quarter of the programs were thought to carry their input. Only 6% do.
The excess was one request per program: its result contains `first_manifest`, which was a span of the input. That was the last stop's second
part, so inputs below about 17 KB then travelled whole. Only the first hop copies, because a later one may lack the bytes, and gas must not
depend on that.

**Compression.** At 14 µs per KB and leg on the one-core machines, 1.2 KB are worth 16 µs per leg, for 6.4 µs per hop. That is an estimate; it was
not timed there. On 771 captured images with their traces, of 2,588 bytes on average:

| Encoding | Bytes |
|---|---|
| A bitmap instead of zero bytes | 1,537 |
| The eight byte planes, then LZ4 | 1,466 |
| LZ4 (chosen) | 1,227 |
| zstd, levels -1 and 1; not timed, because it was twice as slow for commands | 940, 841 |

**The allocator.** mimalloc reuses a freed block only after the rest of its page's free list, so nearly every allocation missed the cache.
One binary with a switch, batched, in total µs per stop:

| Allocator | Without I/O threads | With them |
|---|---|---|
| mimalloc | 82.8, 73.8, 74.1 | 78.7, 72.8, 75.1 |
| glibc | | 72.1, 80.1, 88.7 |
| jemalloc, preloaded | 80.7, 75.2, 68.5 | 65.7, 70.5, 82.2 |
| mimalloc behind a linked list of freed blocks | 74.6, 70.1, 63.3 | 68.7, 78.5, 77.7 |

With I/O threads, one thread frees what another has allocated, and no gain shows. The linked list still waited for the next pointer of a
cold block: 5.9 to 6.6 µs batched and 8.2 to 8.5 µs relayed, against the array's figures above. About 2 µs of the relayed gain reappear in `memmove`.

| Not built | Its whole cost, batched (of 68 µs) and relayed (of 290 µs) | Reason |
|---|---|---|
| Followers apply entries in larger groups | Applying: 10.4 and 25.6 | A recovery salvages and compares logs by their applied index, so it would lose more. |
| Links in an array instead of the memtable | All memtable inserts: 3.9 and 9.7 | Links are a third of the inserts. |
| No CRC under TLS | 0.6 and 2.4, with the log's | Too small for a second frame format. |
| Opaque bodies for all relayed messages | Encoding and decoding: 4.1 and 9.7 | A relay must read an offer's token to divert it, and the other messages are small. |
| Resuming a stop that missed its input | Both runs: 12.4 and 26.4 | The miss is inside a builtin, and the stop's reads would need validation. |
| Skipping idle replicas in a step | Raft's flush, with its real work: 0.9 and 10.6 | Every change of a group would have to set a flag. |

In the relayed profile, system calls take 79 µs and the socket tasks, with theirs, 92 µs. Only fewer packets reduce those.

**The release profile** keeps thin LTO. Fat LTO gains about 3%, but every build would take several times as long. For a published binary, set
`CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`.

| Profile | Batched, µs per stop | Relayed | Binary | Clean build, under different loads |
|---|---|---|---|---|
| Thin LTO | 71.4, 64.5, 59.7, 67.3, 67.7 | 284, 315 | 55 MB | About 4 min |
| Fat LTO, one codegen unit | 61.3, 70.5, 56.4, 68.4, 65.0 | 271, 302 | 41 MB | 16 min |

## Third pass: what bounds the wall time

**Half the CPU per stop was missed again.** `bench main --seed 1` ran on 32 nodes of an idle 32-vCPU VM, at `b9d852a` with
switches, alternating. Each row changes one thing. The job has 1.13 million stops.

| Option | Wall time, s | Last launch acknowledged, s | Nodes' CPU, s |
|---|---|---|---|
| None, six runs | 4.17 to 4.80 | 2.77 to 3.49 | 88 to 101 |
| The data directories on tmpfs, as a control | 3.49, 3.72, 3.58 | 1.53, 1.63, 1.53 | 87, 93, 90 |
| Huge pages for the heap; the largest node takes 240 MB instead of 155 | 4.30, 4.22, 4.34 | 2.12, 2.34, 2.69 | 99, 91, 97 |
| The allocator never returns memory | 4.41, 4.30, 4.70 | 3.02, 2.88, 3.42 | 92, 91, 98 |
| One shard per node | 4.33, 4.45, 4.37 | 3.24, 3.14, 3.18 | 89, 94, 88 |
| Rounds of 8 ms | 5.18, 4.69, 4.83 | 3.03, 2.92, 3.16 | 93, 89, 88 |
| I/O threads for any node above 93% of a core | 4.59, 4.73, 4.68 | 3.09, 3.46, 3.41 | 97, 102, 98 |
| `SCHED_BATCH` | 4.44, 4.45, 4.56 | 3.30, 3.29, 3.10 | 95, 91, 96 |
| Each core thread pinned to a vCPU, which its later threads inherit | 10.07, 7.90, 11.60 | 2.78, 3.27, 3.23 | 143, 128, 161 |

- **The disk bounds the launches, and the client does not.** On tmpfs, the same client finishes them in half the time. The third row
  led to [a huge page for the log's buffer](log-writes.md#a-huge-page-for-direct-writes), the only change that was kept.
- **The CPUs bound the job.** With the client's 10 s, it needs about 105 CPU-seconds, which is 3.3 s on 32 vCPUs. On tmpfs they are 87% busy.
- **Skew limits the end.** After the launches, the busiest core thread runs for about 95% of the time, and the average one for 70%.

On top of the huge page (4.35 to 4.83 s, on another VM), a launch window that never shrinks took 4.45, 4.44 and 4.59 s, and rounds of 2 ms
took 4.62, 4.51 and 4.25 s. Both are within the spread.

Simultaneous runs of `main --nodes 8 --programs 12000 -- --io-threads 0` on a busy machine, in CPU-seconds of the nodes:

| Option | With it | Without it |
|---|---|---|
| Thin LTO with one codegen unit | 15.6, 16.5, 15.7, 15.6 | 15.0, 16.8, 15.5, 16.5 |
| Huge pages for the heap; the gain did not recur on 32 nodes | 14.0, 13.5, 14.2 | 15.0, 14.4, 15.3 |

In a call-graph profile of that cluster, the largest single use of copying, hashing or compression is LZ4 for commands, with about 2% of
the core threads' samples. No single copy of a state exceeds 1.5%.

**Stops still run twice on one machine.** [Run-ahead](run-ahead.md) needs relays, so it is off there. It would not save a run either: it moves the first
one to the home, and fetches a partition instead of a part of the input. Reading the input from a local replica of the home would save the second run
for 3 stops in 32. Neither was timed.
