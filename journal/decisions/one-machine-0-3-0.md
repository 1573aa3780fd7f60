# Release 0.3.0 on one machine

Runs alternated with `027f131` on idle 32-vCPU AMD EPYC VMs, and are listed in order. `meshvm bench` found no violation in any run.

## Shapes, with `3d798322`

The host withheld 98 CPU-seconds from the second old run and 119 from the first new one, and at most 15 from the others. No run had an election.

| Case | Old (s) | New (s) | Old CPU per stop (µs) | New | Ratio of the CPU medians |
|---|---|---|---|---|---|
| `main` | 5.77, 5.37, 5.23 | 4.60, 4.07, 4.17 | 116, 102, 112 | 99, 88, 90 | 0.80 |
| `scan` | 2.05, 2.11, 2.12 | 1.43, 1.78, 1.64 | 200, 201, 208 | 141, 164, 149 | 0.74 |
| `hot` | 7.25, 9.19, 7.09 | 6.73, 6.75, 7.62 | 145, 152, 141 | 124, 126, 133 | 0.87 |
| `tiny-state` | 1.86, 1.96, 1.81 | 1.59, 1.71, 1.62 | 35, 36, 34 | 31, 34, 34 | 0.97 |
| `rate-table` | 0.93, 1.48, 1.00 | 0.91, 0.85, 0.84 | 58, 85, 63 | 62, 60, 59 | 0.95 |
| `ping-pong` | 4.08, 4.39, 4.37 | 3.99, 3.38, 3.43 | 82, 85, 88 | 76, 66, 65 | 0.78 |
| `reference-table` | 4.09, 5.27, 4.59 | 3.73, 3.94, 3.75 | 76, 88, 80 | 70, 72, 71 | 0.89 |
| `small-objects` | 3.22, 3.93, 3.12 | 3.95, 3.25, 3.06 | 71, 79, 70 | 83, 73, 69 | 1.03 |
| `growing-state` | 4.64, 4.54, 3.73 | 5.21, 3.87, 3.45 | 87, 85, 79 | 98, 84, 80 | 0.99 |
| `read-mostly` | 1.39, 1.21, 1.24 | 1.02, 1.05, 1.04 | 102, 91, 100 | 85, 91, 90 | 0.90 |
| `range-scans` | 2.05, 1.78, 2.00 | 1.74, 1.89, 1.71 | 120, 117, 123 | 115, 128, 120 | 1.00 |
| `rewritten-state` | 1.84, 1.81, 1.83 | 1.78, 1.67, 1.65 | 149, 145, 145 | 145, 139, 127 | 0.96 |
| `shared-partition` | 8.16, 8.27, 8.53 | 10.60, 9.51, 8.21 | 158, 158, 166 | 203, 180, 161 | 1.14 |
| `graph-walk` | 2.36, 2.18, 2.24 | 1.97, 1.92, 2.34 | 194, 187, 191 | 185, 188, 200 | 0.98 |
| `grouped-rows` | 4.56, 3.27, 4.23 | 5.41, 4.41, 3.61 | 228, 219, 238 | 279, 230, 224 | 1.01 |
| `text-report` | 2.92, 3.27, 3.16 | 2.77, 3.52, 2.89 | 294, 303, 316 | 287, 320, 298 | 0.98 |
| `large-state` | 3.10, 3.21, 3.27 | 4.98, 2.65, 2.72 | 513, 512, 538 | 475, 437, 442 | 0.86 |

No shape meets the target of 0.7 times the CPU, and `main` misses its 60 µs. `shared-partition` is the clearest loss, although its ranges overlap.

Valkey 9.1.0 ran after each run of meshvm, with unchecked answers. It took 4.40, 10.42, 4.49, 4.25, 4.52 and 4.18 s for `main`; 1.33, 2.11, 1.36, 1.46, 1.47 and 1.53 s for `scan`; and
4.80, 6.17, 5.24, 4.98, 4.78 and 5.20 s for `hot`. So meshvm has 1.07, 0.89 and 0.75 times its speed, where the targets are 1.5, 1.5 and 1.2.

| Case | Old | New |
|---|---|---|
| `lone --programs 100`: p50 per hop (ms); p99 per program (ms) | 2.06, 2.98, 2.37; 52, 78, 59 | 1.89, 1.83, 1.80; 57, 50, 48 |
| `atomic`: thousands per second in 3 rounds | 143 173 162, 155 156 156, 153 144 156 | 116 115 164, 166 156 153, 161 147 143 |
| Its CPU per stop (µs) | 75, 72, 74 | 100, 81, 81 |
| `atomic-counter --programs 50000`: the same | 37 35 27, 32 22 24, 33 26 34 | 33 28 21, 35 32 31, 28 29 37 |
| Its CPU per stop (µs) | 120, 161, 122 | 188, 134, 121 |
| `atomic-conflict --duration 1`: per second with 50,000 in flight | 270, 249, 266 | 345, 381, 386 |

## Faults and limits, with `55bd34f2`

These ran on another VM. Its time ended before the third new run of these cases.

| Case | Old | New |
|---|---|---|
| `failover --duration 10`: each fault (ms) | 221 435 402 190, 364 764 927 695, 658 472 405 251 | 374 618 473 172, 308 518 439 192 |
| `pauses --duration 6`: thousand stops/s; ratio to no pauses | 101, 101, 102; 0.93, 0.98, 0.99 | 119, 117; 1.04, 1.00 |
| `isolation --rate 3000 --programs 12000`: others' p99 (ms) | 1,141, 917, 1,046 | 504, 561 |
| `memory --duration 2`: MB with the pause; without | 135, 130, 128; 74, 72, 71 | 150, 126; 61, 64 |
| `sustained --duration 12`: thousand stops/s | 84, 93 | 109, 129 |
| `dense --duration 1`: seconds; ratio to 32 nodes | 25.6; 5.0 | 24.6; 6.0 |
| Its idle node when new; after the job | 0.38% and 28 MB; 1.77% and 55 MB | 0.47% and 37 MB; 1.73% and 66 MB |

`sustained` spent about half of its time on draining, so it says nothing about a steady state.

## Feeds, priorities, children and sweeps, with `55bd34f2`

`bench main --remote` ran on two new clusters, of which one had a feed, in alternating order. The other commands ran on those clusters afterwards. Of their outputs, only the exit statuses and
the counts of changes and swept records were checked. The high job is the first 4,000 inputs of `main`, repeated on the same records. Each of the four other jobs has 20,000 programs with 20 stops of 40,000 iterations.

| Case | Target | Runs | Verdict |
|---|---|---|---|
| `main` with a feed; without (s) | +5% | 4.24, 4.21, 4.15; 5.11, 4.33, 4.16 | Met |
| `feed read` of 3.75 million changes of imports and programs into a file (s) | 500,000 per second | 0.83, 0.92, 0.84 | Met |
| The same in 4 parts at once (s) | It scales | 0.42, 0.44, 0.41 | Twice as fast |
| From the start of a writing `run` to the follower's line, 20 times: median; maximum (ms) | 200 | 23, 23, 22; 26, 29, 26 | Met |
| The high job alone (s) | | 0.81 0.91 0.86, 0.94 0.95 0.87, 0.81 0.81 0.80 | |
| Beside four normal jobs (s) | 1.5 times | 1.47 1.24 1.37, 1.44 1.10 1.08, 2.07 2.51 2.32 | Missed: 1.58, 1.18 and 2.87 times |
| The same with normal priority (s) | | 7.38, 6.47, 7.85 | |
| `bench large-invoice`: ratio | 1.5 | 1.62, 1.37 | Met in one of two runs |
| `bench sweep`: combined; uncombined (s) | | 0.33, 0.33; 0.31, 0.27 | 2,586 bytes of output instead of 21 MB |
| 100 programs of one hop alone: median (ms) | | 53, 51, 46 | |
| Beside a sweep: median; maximum (ms) | 2 times | 85, 88, 81; 118, 153, 123 | Met by the median: 1.6 to 1.8 times |
| Beside an import: median; maximum (ms) | 2 times | 94, 100, 93; 358, 561, 490 | At the limit: 1.77, 1.96 and 2.02 times |
