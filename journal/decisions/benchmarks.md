# The benchmark harness and the baseline

## Problem

Every later decision is judged by `meshvm bench`, so it must time what a user runs, check every answer, and be quick
enough to run often.

| Choice | Reason |
|---|---|
| Time the `meshvm run` process, not a library call | It includes compiling, both passes over 1.7 GB of JSON, and the exit. |
| A native generator and a native replay | The demo must not need Python, and `check_run.py` took 170 s of CPU on the main job. `bench main` takes about 20 s in all, of which generating is 1.8 s. The models are tested against CPython, with 21 kinds of corruption. |
| An incremental replay | Overlapping jobs are checked as they finish, so `sustained` keeps only the programs that wait for a ticket of an unfinished job. |
| Shell watchdogs for the cleanup | Signal handlers miss SIGKILL and `panic = "abort"`. `PR_SET_PDEATHSIG` is Linux-only, follows the parent's thread, and removes no file. |
| A lock on the pid file, inherited by the node | A stale pid is never signalled, and no `/proc` is needed. |

What failed:

- Random ports on 127.0.0.1. While one node was killed, another cluster took its port, and a client of the first cluster
  launched a job in the second. Temporary clusters now have a random loopback address each.
- Copying the nodes' logs at the end raced with the cleanup after a signal. Nodes now write to `--log-directory` directly.
- `isolation` first looked excellent: a p99 ratio of 0.16 (10,000 programs, 8 nodes, busy machine). The job without a hot
  partition saturates every node, so bystanders queue longer behind it (2,410 ms) than behind the hot one (388 ms). Read
  the ratio together with the idle figure (95 ms), or set `--rate`.

## Figures

An otherwise idle 32-core AMD EPYC VM, TLS off, fresh seeds, the systems alternating in three rounds. Lists are in round
order. Every meshvm run had 0 violations. Valkey ran on the same files and made the same number of stops; its answers
were not checked in these runs.

### The baseline

The baseline is commit `85611a5`. It logs the full state at every stop. **It did not finish `main`:** two rounds filled
the 77 GB of free disk and the third was stopped after 200 s. So it is compared at a fifth of the size:

| `main --programs 10000`, 16 nodes | Wall time (s) | CPU per stop (µs) | Log (GB) | Checkpoints (GB) | Network per stop (KB) | Messages per stop | p50 / p99 latency (s, median) |
|---|---|---|---|---|---|---|---|
| `85611a5` | 24.93, 25.47, 19.42 | 903, 579, 563 | 26.4 | 2.1 to 2.4 | 113 | 3.3 to 3.6 | 22.4 / 24.7 |
| `52b5d35` | 1.45, 1.44, 1.63 | 141, 137, 143 | 0.79 | 0 | 37 | 1.2 | 0.95 / 1.30 |

### `c3f79a4` against Valkey

| Case | Wall time (s) | CPU per stop (µs) | Log (GB) | Checkpoints (GB) | Device (GB) | Messages per stop | Largest node's anonymous memory (MiB) |
|---|---|---|---|---|---|---|---|
| `main`, 16 nodes | 8.12, 8.27, 10.88 | 156, 149, 162 | 4.3 | 2.6 | 8.0 | 1.3 | 448, 486, 474 |
| `main`, 28 nodes | 6.79, 7.10, 8.19 | 142, 140, 155 | 4.0 | 1.8, 1.3, 0.6 | 6.6, 6.0, 5.2 | 1.3 to 1.4 | 425, 373, 440 |
| `main`, Valkey | 3.90, 4.95, 5.18 | 42, 45, 45 | | | 6.2 | | |
| `scan`, 16 nodes | 2.87, 2.49, 2.91 | 260, 232, 252 | 0.8 | 0 to 0.2 | 1.0 to 1.4 | 1.5 to 1.6 | 266, 252, 257 |
| `scan`, Valkey | 1.60, 1.51, 2.33 | 64, 64, 77 | | | 1.3 | | |
| `hot`, 16 nodes | 24.42, 17.84, 27.79 | 379, 300, 348 | 4.5 | 3.0 | 9.9 to 11.0 | 3.5 to 5.1 | 530, 511, 527 |
| `hot`, Valkey | 4.90, 5.17, 6.12 | 39, 39, 42 | | | 6.2 | | |

The VM's host was contended in the third round. Nodes sent 36 to 39 KB per stop in every case. The client used 11 to 12
CPU-seconds of `main`. Importing 1.6 million records took 0.5 s.

### `52b5d35`, 16 nodes

| Case | Result | CPU per stop (µs) | Log (GB) | Messages per stop | Largest node's anonymous memory (MiB) |
|---|---|---|---|---|---|
| `main` | 6.33, 6.40, 6.79 s | 133, 134, 138 | 4.0, no checkpoint | 1.2 | 415, 418, 370 |
| `hot` | 17.43, 26.30, 26.28 s | 313, 427, 422 | 4.2, no checkpoint | 3.4 to 4.5 | 440, 469, 454 |
| `lone --programs 100` | 1.19, 1.08, 1.18 ms per hop; `fdatasync` 0.17, 0.14, 0.14 ms; round trip 0.017, 0.107, 0.017 ms | | | 10 | |
| `failover --duration 10` | p50 536, 334, 401 ms; worst 716, 670, 672 ms | 184, 190, 181 | 8.6 to 9.6 | 1.6 to 1.8 | 555, 507, 514 |

`dense` was tried once, with 5,000 programs on a busy machine, before timeouts adapted to the load. The 400 nodes started
and imported the records, but the job had not finished when it was stopped after about 3 minutes.

## One node per core

`peers/compare.py CASE --rounds 1`, three times per series, each series on its own 32-vCPU VM, with 32 nodes. Wall times in
seconds; the series in `performance-first-release.md` is not repeated here.

| Commit | Case | meshvm | Valkey |
|---|---|---|---|
| `87b656e`, quiet host | `main` | 5.15, 4.35, 4.25 | 4.51, 4.22, 4.13 |
| | `scan` | 2.05, 1.82, 2.18 | 1.34, 1.48, 1.49 |
| | `hot` | 7.05, 8.60, 6.86 | 4.67, 5.31, 5.68 |
| `34b486f` | `main` | 4.32, 4.33, 4.44 | 3.91, 4.31, 4.45 |
| | `scan` | 1.81, 2.08, 1.93 | 1.33, 1.41, 1.47 |
| | `hot` | 8.42, 7.58, 6.89 | 5.45, 5.74, 4.85 |
| `8821a49`, host contended in the first two rounds | `main` | 5.97, 6.27, 4.84 | 4.88, 5.84, 4.75 |
| | `scan` | 2.94, 3.19, 2.43 | 1.96, 2.00, 1.66 |
| | `hot` | 13.08, 9.07, 7.25 | 10.35, 6.25, 5.11 |

Before inputs stayed at the home, `6871b9e` took a median of 7.24, 2.47 and 9.44 s on 16 nodes, against 4.26, 1.48 and 4.88 s.
Its failovers were faster: p50 0.40 to 0.74 s and at worst 1.25 s, against 0.6 to 1.4 s and 2.8 s afterwards.
[failover.md](failover.md) has the causes.

The series at `275e6fb` is 12% slower on `main` than that at `34b486f`, on another VM. Side by side, `0c6e876`, which precedes
the failover changes and the store's page hashes, and `275e6fb` do not differ: 4.44 to 6.09 s against 4.55 to 6.07 s in six runs each on a contended host, and 4.75 to 5.16 s against 4.97 to 5.12 s in
four on another VM.

## Against the first release

Each row alternated `4107210` and a later commit on one idle 32-vCPU VM. There were no violations.

| Figure | `4107210` | Later | Commit |
|---|---|---|---|
| `main` (s) | 6.23, 4.58, 5.06 | 4.68, 5.00, 4.74 | `54a8ac7` |
| `scan` (s) | 2.30, 2.10, 2.20 | 2.12, 2.33, 2.00 | `54a8ac7` |
| `hot` (s) | 7.02, 7.58, 8.49 | 7.84, 9.03, 8.57 | `54a8ac7` |
| `hot`, CPU per stop (µs) | 116, 110, 133 | 136, 147, 141 | `54a8ac7` |
| `hot`, elections | 15, 12, 12 | 0, 0, 0 | `54a8ac7` |
| `small-objects` (s) | 9.65, 9.22, 9.99 | 7.03, 6.65, 6.72 | `54a8ac7` |
| `lone`, p50 per hop (ms) | 0.99, 0.91, 1.07 | 1.07, 1.07, 1.05 | `54a8ac7` |
| `lone`, p99 of 100 programs (ms) | 25, 23, 26 | 54, 59, 54 | `54a8ac7` |
| `failover --duration 20`, p50 / worst (s) | 0.65 / 0.86, 0.45 / 0.81 | 0.59 / 4.12, 0.43 / 0.60 | `4a3f131` |
| The same, stops/s | 131,000; 205,000 | 87,000; 103,000 | `4a3f131` |
| `atomic-counter`, transfers/s | 55,000; 34,000; 59,000 | 39,000; 41,000; 42,000 | `4a3f131` |
| `atomic-conflict`, transfers/s | 728 | 696 | `4a3f131` |
| `atomic`, transfers/s | 168,000; 165,000; 165,000 | 174,000; 169,000; 170,000 | `995ee32` |
| `memory`, with / without the pause | 3.33 / 3.60 s, 155 / 95 MB | 4.44 / 4.94 s, 94 / 82 MB | `995ee32` |
| `isolation`, p99 beside hot / uniform / no job (ms) | 437 / 462 / 81 | 350 / 327 / 134 | `995ee32` |

The causes of the regressions were not investigated. The load of `failover` deletes finished jobs, which now also
purges their history.

## `6eb3394` against `4107210`

The two release builds ran alternately on idle 32-vCPU VMs, with 32 nodes and fresh seeds: the first table on one VM, the
rest on another. No finished run had a violation. Only the first table has three runs per build, so small differences
in the others mean nothing.

### Three runs each

`peers/compare.py CASE --rounds 1` and `bench lone --programs 100`. The host was contended in the first round, and during
the second of `4107210`. `peers/Cargo.lock` was stale at `6eb3394`, and was updated to build the driver.

| Figure | `4107210` | `6eb3394` |
|---|---|---|
| `main` (s) | 5.83, 5.20, 4.64 | 4.97, 4.41, 4.57 |
| Valkey on the same data (s) | 4.86, 4.50, 4.40 | 4.73, 4.17, 4.80 |
| `main`, CPU per stop (µs) | 130, 110, 98 | 111, 101, 104 |
| `scan` (s) | 2.17, 2.12, 2.01 | 2.19, 1.80, 1.78 |
| Valkey on the same data (s) | 1.60, 1.51, 1.37 | 1.55, 1.41, 1.40 |
| `scan`, CPU per stop (µs) | 214, 211, 199 | 217, 185, 186 |
| `hot` (s) | 8.62, 6.78, 7.83 | 9.44, 10.1, 9.03 |
| Valkey on the same data (s) | 5.57, 5.03, 5.14 | 5.28, 5.56, 5.34 |
| `hot`, CPU per stop (µs) | 142, 123, 134 | 164, 165, 156 |
| `hot`, elections | 15, 12, 16 | 0, 0, 0 |
| `lone`, p50 per hop (ms) | 1.26, 1.04, 1.04 | 1.40, 1.15, 1.29 |
| `lone`, ratio to one `fdatasync` and two round trips | 4.90, 3.36, 3.08 | 3.91, 3.34, 4.44 |
| `lone`, p99 per program (ms) | 33, 25, 28 | 78, 77, 93 |

### Shapes, one run each

Each cell has `4107210` and then `6eb3394`. The first lacks the other seven shapes, whose only runs are in
[docs/performance.md](../../docs/performance.md#other-shapes).

| Case | Wall time (s) | CPU per stop (µs) | Disk per stop (KB) | Network per stop (KB) |
|---|---|---|---|---|
| `main`, as the reference of `dense` | 4.07, 4.42 | 86, 102 | 4.1, 4.2 | 6.8, 5.4 |
| `small-objects` | 8.42, 3.28 | 193, 70 | 1.7, 0.8 | 52.2, 3.5 |
| `large-state` | 2.38, 2.60 | 461, 475 | 44.6, 45.4 | 33.1, 32.5 |
| `tiny-state` | 1.67, 1.62 | 25, 32 | 0.3, 0.3 | 1.0, 1.0 |
| `read-mostly` | 1.32, 0.99 | 95, 86 | 0.4, 0.4 | 1.1, 1.0 |
| `rewritten-state` | 2.15, 1.39 | 176, 122 | 21.0, 5.7 | 26.4, 8.1 |
| `ping-pong` | 3.88, 3.48 | 79, 76 | 3.4, 3.5 | 5.0, 3.8 |
| `growing-state` | 4.79, 3.36 | 102, 74 | 4.5, 2.2 | 19.2, 8.0 |

### Other cases, one run each

| Figure | `4107210` | `6eb3394` |
|---|---|---|
| `failover --duration 20`: kill, pause and cut in turn (ms) | 607, 646, 700, 250, 500, 977 | 275, 365, 566, 179, 724, 653, 137 |
| The same: stops/s; largest node (MB) | 133,000; 300 | 129,000; 393 |
| `sustained --duration 40`: stops/s; elections; largest node (MB) | 149,000; 12; 271 | 147,000; 0; 309 |
| The same, by window (thousand stops/s) | 266, 243, 100, 84, 84, 76, 98, 212, 254, 211 | 254, 229, 117, 80, 92, 94, 186, 113, 303, 189 |
| The same, RSS / disk use at the end (GB) | 9.4 / 31.8 | 11.2 / 25.7 |
| `pauses --duration 12`, stops/s with / without pauses | No result: the run's timeout of 75 s ended the last answer check | 188,000 / 241,000 |
| `isolation --rate 3000 --programs 30000`, p99 beside the hot / uniform job (ms) | 441 / 566 | 343 / 408 |
| The same, p99 on each of the two idle clusters (ms) | 80, 76 | 248, 258 |
| The same, written to the device (GB) | 4.3 | 7.3 |
| `memory`, with / without the pause | 3.58 / 3.22 s, 174 / 125 MB | 3.77 / 3.81 s, 157 / 81 MB |
| `dense --duration 5`: time; elections; largest node | 14.4 s; 24; 216 MB | 15.2 s; 0; 49 MB |
| The same, an idle node when new | 0.23% of a core, 15 MB | 0.30%, 23 MB |
| The same, just after the job | 0.65% of a core, 35 MB | 1.36%, 49 MB |
| `atomic`, three rounds (thousand transfers/s) | 175, 162, 166 | 185, 179, 179 |
| The same as plain programs | 250, 255, 233 | 226, 230, 228 |
| `atomic-counter`, three rounds (thousand transfers/s) | 54, 52, 58 | 38, 44, 36 |
| The same as plain programs | 30, 34, 44 | 74, 66, 75 |
| `atomic-conflict --duration 2`, transfers/s with 1, 4, ... 4,096 and 50,000 in flight | 263, 677, 814, 675, 660, 682, 723, 694 | 185, 575, 813, 669, 692, 710, 722, 741 |
| 200,000 / 2 million programs of one hop (s) | 0.52 / 5.54 | 0.57 / 5.74 |
| The same, CPU-seconds | 9.2 / 121 | 9.8 / 120 |

The last two rows are `meshvm run` on new clusters, with the machine's CPU time from `/proc/stat`. Their completed
results were counted, but the values were not checked. `bad-programs` and `large-job` ran only on `6eb3394`. A second
`failover` of `4107210` was ended by a timeout of 25 s, which was too short for it.

### Targets

| Case | Target | `6eb3394` | Result |
|---|---|---|---|
| `main`, `scan`, `hot` | 2 times Valkey's speed | 1.04, 0.78, 0.57 | **Missed** |
| Other shapes | 2 times the CPU per stop of `main` | `large-state` 4.7, `text-report` 2.8, `grouped-rows` 2.0, the other eleven at most 1.7 | **Missed by two**, which were not compared with a roofline |
| `lone` | 2 times one `fdatasync` and two round trips | 3.3 to 4.4 | **Missed** |
| `failover` | p50 0.5 s, worst 1 s | 0.37 and 0.73 s | Met, over 7 faults |
| Ten times the programs | 11 times the CPU | 12.3, against 13.2 for `4107210` | **Missed** |
| `sustained`, `atomic`, `atomic-conflict` with 50,000 in flight | No worse | Equal or higher throughput | Met |
| `isolation`, `memory`, `dense` | No worse | Lower p99 under load, memory and ratio; but see below | Met in their main figures |
| `atomic-counter` | No worse | 0.70 of the throughput | **Missed** |

These figures are clearly worse than those of `4107210`: the time of `hot` (by a fifth), `atomic-counter`, the p99 on an
idle cluster in both `lone` and `isolation` (three times), and an idle node's CPU and RSS. One pair of runs also has
`atomic-conflict` 30% slower with one transfer in flight, and `memory` 18% slower without the pause. `main` is not shown
to be faster: it won on the contended VM, and lost the single pair on the other. The causes were not investigated, nor
why both builds fall to a third of their throughput after 8 s of `sustained`.

Not measured: a full shard, `sustained` for its 30 minutes, `--placement move` and `fetch`, TLS, and PostgreSQL.

## `8b2f659` against `4107210`

Alternating on one idle 32-vCPU VM, in seconds. The new build ran through `peers/compare.py CASE --rounds 1`. No run had a violation.

| Case | `4107210` | `8b2f659` | Valkey |
|---|---|---|---|
| `main` | 5.33, 4.67, 4.55 | 4.36, 4.47, 4.58 | 4.68, 4.37, 4.34 |
| `scan` | 1.91, 2.13, 2.18 | 1.62, 1.81, 1.82 | 1.41, 1.39, 1.46 |
| `hot` | 6.38, 7.14, 6.58 | 7.02, 6.11, 7.11 | 6.04, 4.92, 5.33 |

`hot` is as fast as the release again ([why](delegates.md#within-one-host)). `failover`, `shared-partition` and `grouped-rows` were
repeated too, in [failover.md](failover.md#the-early-vote-request) and [delegates.md](delegates.md#within-one-host).

## `sustained` on `a2842d0`

One run of 30 minutes on an idle 32-vCPU VM: 14.4 million programs, 325 million stops and no violation. That is 180,000
stops/s, with 166,000 to 192,000 in windows of 3 minutes, so the fall that the runs of 40 s show does not last. The second
half against the first: throughput 1.002, RSS 1.018, disk use 1.040. The largest node had 338 MB of anonymous memory.
Elections were not counted, and `4107210` was not run beside it.
