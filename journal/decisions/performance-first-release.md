# One-machine measurements of the first release

These runs preceded `4107210`. [docs/performance.md](../../docs/performance.md) has the current figures.

meshvm runs the main job (50,000 programs, 1.1 million stops, 3 replicas, fsync on) in 4.9 s on one machine. A native
driver on Valkey takes 4.2 s. The target was twice Valkey's speed, and meshvm is slower on all three compared cases.

Unless stated, figures are from 32-vCPU AMD EPYC VMs with 125 GiB of memory that ran nothing else, with TLS off. Their hosts are shared, so
compare only figures from one table. Clusters had 32 nodes, default settings and fresh seeds, and every meshvm run had 0
violations. [benchmarks.md](../../docs/benchmarks.md) defines the cases and figures. Large clusters are in [scale.md](../../docs/scale.md), and
transactions in [atomic.md](../../docs/atomic.md#speed).

## Targets

| Case | Target | Measured | Result |
|---|---|---|---|
| `main` | 2 times Valkey's speed | 0.87 times | **Missed** |
| `scan` | 2 times Valkey's speed | 0.76 times | **Missed** |
| `hot` | 2 times Valkey's speed | 0.66 times | **Missed** |
| `lone` | p50 per hop at most 2 times the sum of one `fdatasync` and two round trips | 2.7 to 5.2 times | **Missed** |
| `failover` | Shards commit again within 0.5 s (p50) and 1 s (worst) | p50 0.39 to 0.52 s, worst 0.60 to 4.6 s | p50 met in 8 of 9 runs; **worst missed in 3** |
| `pauses` | At least 80% of the fault-free throughput | 105% | Met |
| `isolation` | Other programs' p99 at most 2 times that without the hot partition, at equal load | 0.74 times | Met |
| `memory` | At most 512 MiB of anonymous memory per node, also with a paused node | 138 MiB | Met |
| `sustained` | Flat throughput, memory and disk use for 30 minutes | Within 3%, on 4 nodes | Met |
| `dense` | At most 4 times the best node count's time; an idle node at most 0.5% of a core and 30 MiB | 3.1 times; 0.36% and 14 MB, but 0.87% and 35 MB just after a job | Met, **except just after a job** |
| `scale` | At 1,000 machines, 70% of the rate per machine at 10 | 24 to 35% at 750 | **Missed** |
| `full shard` | Runs within the memory budget | 346 MB | Met |

## Against Valkey

Commit `275e6fb` and Valkey 9.1.0, alternating on the same data: `peers/compare.py CASE --rounds 1`, three times. Wall
times are in round order; each other figure is the median. Valkey made the same number of stops, and its answers were not
checked. [The journal](benchmarks.md#one-node-per-core) has three more series.

| Case | System | Wall time (s) | Stops/s | p50 / p99 latency (s) | CPU per stop (µs) | Written to device (GB) | Peak RSS with client (GB) |
|---|---|---|---|---|---|---|---|
| `main` | meshvm | 4.86, 4.69, 4.91 | 231,000 | 2.1 / 3.8 | 93 | 4.9 | 5.6 |
| `main` | Valkey | 4.10, 4.21, 4.33 | 267,000 | | 43 | 6.2 | 10.1 |
| `scan` | meshvm | 1.81, 2.03, 2.07 | 112,000 | 1.1 / 1.8 | 192 | 1.1 | 3.3 |
| `scan` | Valkey | 1.47, 1.55, 1.55 | 145,000 | | 64 | 1.3 | 3.6 |
| `hot` | meshvm | 8.42, 7.95, 7.27 | 141,000 | 3.9 / 6.8 | 120 | 5.3 | 5.5 |
| `hot` | Valkey | 5.28, 5.08, 5.43 | 212,000 | | 40 | 6.3 | 10.0 |

| meshvm | Disk per stop (KB) | Network per stop (KB) | Messages per stop | Largest node's anonymous memory (MB) |
|---|---|---|---|---|
| `main` | 4.1 | 6.8 | 3.08 | 161 |
| `scan` | 4.1 | 22.3 | 2.36 | 88 |
| `hot` | 4.1 | 6.6 | 3.41 | 244 |

The two systems do different work:

- TLS was off. Local plaintext meshvm nodes use Unix sockets, while Valkey uses TCP. In one set of single runs, `main`
  took 4.84 s by default, 4.59 s with `-- --tcp-only`, and 5.11 s with `--tls`, which costs a fifth more CPU.
- Valkey's [driver](../../peers/README.md) is a native, batched port of the program in one process. It has no gas metering
  and no failover, and all records are in memory.

### What limits meshvm

| Case | Limit |
|---|---|
| `main` | Logging three copies of the inputs takes 1.7 s, and the stops need 3.2 s of all vCPUs. Twice Valkey's speed would be 2.1 s in all. |
| `scan` | The metered interpreter needs more CPU for 256 records than Valkey and its native driver need for a whole stop. |
| `hot` | A fifth of the stops run one after another on one thread. |

[The roofline](cpu-per-stop.md) has the measurements and the alternatives.

### The baseline

Commit `85611a5` logs the full state at every stop. It cannot finish `main`, which fills 77 GB of disk. With 10,000
programs and its default of 16 nodes it took 37.3, 34.0 and 32.4 s and wrote 29 GB. Alternating with it, `275e6fb` took
1.52 s in all three runs and wrote 1.0 GB.

## When moving the program wins

Wall time in seconds and network KB per stop by `--placement`, single runs at `8821a49`. The host was contended for the
first three rows, each of which is from one stretch of time.

| Case | `auto` | `move` | `fetch` |
|---|---|---|---|
| `main` | 5.97, 6.27; 6.8 KB | 9.32; 39 KB | 9.94; 18 KB |
| `scan` | 3.19; 22 KB | 3.16; 39 KB | 4.67; 50 KB |
| `hot` | 9.07; 6.6 KB | 12.67; 38 KB | 23.50; 33 KB |
| `large-state` | 2.42; 33 KB | 9.48; 540 KB | 6.46; 184 KB |

Moving beats fetching when partitions are large or contended, and loses when the state is far larger than a partition.
`auto` beats both when most of the state is the launch input, because it moves the program and leaves that input behind.

## Other shapes

Single runs of `meshvm bench CASE` at `8821a49`. The host was contended for the last four.

| Case | Wall time (s) | Stops/s | p50 / p99 latency (s) | CPU per stop (µs) | Disk / network per stop (KB) | Messages per stop | Largest node's anonymous memory (MB) |
|---|---|---|---|---|---|---|---|
| `large-state` | 2.42 | 37,000 | 1.0 / 1.9 | 421 | 45.2 / 33.4 | 3.88 | 103 |
| `tiny-state` | 1.76 | 637,000 | 1.1 / 1.7 | 26 | 0.3 / 1.0 | 1.08 | 70 |
| `read-mostly` | 1.12 | 201,000 | 0.8 / 1.1 | 90 | 0.4 / 1.1 | 1.25 | 59 |
| `rewritten-state` | 3.53 | 63,000 | 2.6 / 3.5 | 227 | 21.0 / 26.5 | 2.22 | 75 |
| `ping-pong` | 6.09 | 184,000 | 2.7 / 4.6 | 98 | 3.4 / 5.0 | 3.68 | 105 |
| `small-objects` | 12.97 | 86,000 | 6.8 / 12.6 | 225 | 1.7 / 52.5 | 1.34 | 159 |
| `growing-state` | 6.64 | 169,000 | 4.1 / 6.4 | 119 | 4.5 / 19.3 | 1.53 | 217 |

`small-objects` is the slowest, because its 50 KB are heap and so travel at every hop.

## One program at a time

`meshvm bench lone --programs 100` at `275e6fb`, six runs on two VMs. The time includes creating the job, the launch and the result. The
reference is measured in tight loops, whereas each hop wakes three idle processes.

| p50 per hop (ms) | `fdatasync` (ms) | Round trip (ms) | Ratio to one `fdatasync` and two round trips |
|---|---|---|---|
| 0.86 to 1.35 | 0.12 to 0.17 | 0.016 to 0.109 | 2.7 to 5.2 |

## Under faults and long loads

At `275e6fb`, unless stated. The memory budget is 537 MB.

| `meshvm bench` | Result | Stops/s | Largest node's anonymous memory (MB) |
|---|---|---|---|
| `failover`, three runs of 19 to 21 faults | p50 0.42, 0.39 and 0.40 s; worst 1.14, 0.75 and 0.83 s | 123,000 to 134,000 | 344 |
| `failover`, three runs on a contended host | p50 0.52, 0.44 and 0.42 s; worst 1.24, 4.63 and 0.87 s | 124,000 to 138,000 | 341 |
| `failover` at `7cc7626` with more logging, three runs on a contended host | p50 0.42, 0.39 and 0.43 s; worst 0.73, 0.60 and 0.93 s | 110,000 to 119,000 | 342 |
| `pauses`, 40 pauses in 2 minutes, on a contended host | 1.05 of the throughput without pauses | 103,000 | 265 |
| `memory` | 145 MB without the pause, and 98 MB with it | 29,000 | 145 |
| `isolation --rate 3000 --programs 30000` | Other programs' p99 is 358 ms during `hot`, 484 ms during a uniform job, and 72 ms alone | 64,000 | 105 |
| `sustained --nodes 4` on an 8-core VM at `9cb1c6c`, 30 minutes | Second half to first: throughput 1.03, RSS 1.01, disk use 1.00 | 36,000 | 450 |

A failover takes 250 ms to notice a pause or a cut, and then three syncs in a row. Of the 174 above, 3 took over 1 s
([journal](failover.md#what-remains)). All nodes share one disk, whose rate falls to 0.44 GB/s for long periods.
That bounds these long runs, including the fault-free reference of `pauses`.

## Atomic programs

| `meshvm bench` | Atomic transfers/s | Ratio | PostgreSQL 18 (`peers/transfers.sh`), best of 4 to 256 connections |
|---|---|---|---|
| `atomic`: no conflicts, 6 rounds | 115,000 to 162,000 | 0.61 to 0.71 of plain | 14,500 |
| `atomic-counter`: one shared `add`, 3 rounds | 40,000 to 41,000 | 1.36 to 1.52 of plain | 515 |
| `atomic-conflict`: 16 accounts, 50,000 in flight, 3 runs | 500 to 700 | 0.82, 0.85 and 0.91 of the best concurrency | 1,900 |

On a busy machine the last ratio fell as low as 0.48.
