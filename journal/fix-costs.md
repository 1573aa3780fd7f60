# What the correctness fixes cost

`meshvm bench main` (50,000 programs) and `meshvm bench lone` on 32 nodes of one 32-core AMD EPYC VM, release builds, `6e7335f` and
`692f859` alternately. Every run had 0 violations. Other tenants delayed the last run most.

| Figure | `6e7335f` | `692f859` |
|---|---|---|
| Job, s | 5.33, 4.97, 5.21, 4.97 | 5.39, 5.38, 5.73, 6.49 |
| CPU per stop, µs | 126.2, 110.3, 112.6, 107.6 | 115.1, 115.0, 115.4, 124.2 |
| Last launch acknowledged, s | 2.72, 3.09, 3.17, 3.19 | 3.09, 2.91, 3.71, 4.63 |
| Import, s | 1.24, 1.17, 1.21, 1.24 | 1.25, 1.18, 1.30, 1.36 |
| Export, s | 1.36, 0.49, 0.56, 0.54 | 2.02, 1.87, 1.01, 0.83 |
| Median hop of a lone program, ms | 1.33, 1.28, 1.40, 1.31 | 2.73, 2.73, 2.63, 2.38 |

The job's median rose by 9%, and a lone hop takes twice as long. The likely cause is that a hop now waits for four syncs instead
of one: B38 adds that of the commit record, and B164 follows each with that of the marker. Before those two, `751bdb4` took 3.94 to
5.10 s for the job, against 4.15 to 5.00 s. The export is now copied and synced (B148).

The figures of the README, docs/performance.md, docs/scale.md, docs/atomic.md and docs/jobs.md are those of 0.2.0, and were not
measured again. Costs in availability are in each bug's file.
