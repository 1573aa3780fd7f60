# What the correctness fixes cost

`meshvm bench main` (50,000 programs) and `meshvm bench lone` on 32 nodes of one 32-core AMD EPYC VM, release builds, `6e7335f` and
`6cccf0e` alternately. Every run had 0 violations.

| Figure | `6e7335f` | `6cccf0e` |
|---|---|---|
| Job, s | 5.33, 4.38, 4.25 | 5.34, 5.17, 5.13 |
| CPU per stop, µs | 123.7, 94.6, 96.4 | 117.1, 111.6, 111.1 |
| Last launch acknowledged, s | 2.42, 2.26, 2.36 | 3.04, 2.74, 2.78 |
| Import, s | 1.14, 1.06, 1.00 | 1.13, 1.10, 1.13 |
| Export, s | 1.22, 0.91, 1.00 | 1.70, 2.37, 0.84 |
| Median hop of a lone program, ms | 1.03, 1.15, 1.09 | 2.14, 2.32, 2.08 |

The job's median rose by 18%, and a lone hop takes twice as long. On a VM whose host was short of CPU time, the job of `f39a6a3` took
28.3, 24.7, 9.4 and 8.5 s, against 10.2, 11.1, 6.0 and 6.3 s. The host's load varied between those runs, and the larger difference was not traced.

The likely cause of the first figures is that a hop now waits for four syncs instead
of one: B38 adds that of the commit record, and B164 follows each with that of the marker. Before those two, `751bdb4` took 3.94 to
5.10 s for the job, against 4.15 to 5.00 s. The export is now copied and synced (B148).

A job that merges thousands of records into a value and uses `put` pays [much more](../bugs/B360-origins-slow-merging-job.md).

The figures of the README, docs/performance.md, docs/scale.md, docs/atomic.md and docs/jobs.md are those of 0.2.0, and were not
measured again. Costs in availability are in each bug's file.
