# What the correctness fixes cost

`meshvm bench main` (50,000 programs) and `meshvm bench lone` on 32 nodes of one 32-core AMD EPYC VM, release builds, `6e7335f` and
`dde33b2` alternately. Every run had 0 violations.

| Figure | `6e7335f` | `dde33b2` |
|---|---|---|
| Job, s | 5.93, 5.30, 4.52, 4.47 | 5.28, 5.19, 4.95, 5.19 |
| CPU per stop, µs | 131.4, 107.3, 99.6, 100.4 | 113.3, 109.4, 107.0, 111.5 |
| Last launch acknowledged, s | 2.35, 3.33, 2.45, 2.34 | 2.72, 2.59, 2.58, 2.70 |
| Import, s | 1.17, 1.13, 1.13, 1.04 | 1.15, 1.16, 1.03, 1.10 |
| Export, s | 1.39, 0.47, 0.60, 0.50 | 1.15, 1.77, 0.88, 0.91 |
| Median hop of a lone program, ms | 1.08, 1.21, 1.08, 1.14 | 2.43, 2.41, 2.31, 2.33 |

The job's median rose by 6%, which is within the spread of the old runs, and a lone hop takes twice as long. With `692f859`, the job took 5.38 to
6.49 s against 4.97 to 5.33 s.
The likely cause is that a hop now waits for four syncs instead
of one: B38 adds that of the commit record, and B164 follows each with that of the marker. Before those two, `751bdb4` took 3.94 to
5.10 s for the job, against 4.15 to 5.00 s. The export is now copied and synced (B148).

A job that merges thousands of records into a value and uses `put` pays [much more](bug-origins-slow-merging-job.md).

The figures of the README, docs/performance.md, docs/scale.md, docs/atomic.md and docs/jobs.md are those of 0.2.0, and were not
measured again. Costs in availability are in each bug's file.
