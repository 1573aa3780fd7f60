# What the correctness fixes cost

`meshvm bench main` (50,000 programs, 32 nodes) on one 32-core AMD EPYC VM, release builds, `6e7335f` and `751bdb4` alternately.
Every run had 0 violations. Other tenants delayed the last three runs.

| Figure | `6e7335f` | `751bdb4` |
|---|---|---|
| Job, s | 5.00, 4.15, 4.57, 4.86 | 4.18, 3.94, 4.86, 5.10 |
| CPU per stop, µs | 119.5, 92.5, 96.7, 104.7 | 93.4, 90.3, 105.1, 109.0 |
| Last launch acknowledged, s | 2.40, 2.02, 2.27, 2.66 | 2.29, 2.22, 2.85, 3.10 |
| Import, s | 1.25, 1.01, 1.00, 1.16 | 0.98, 0.97, 1.14, 1.17 |
| Export, s | 1.83, 0.46, 0.42, 1.27 | 3.06, 2.49, 0.89, 0.93 |

The job's difference is within the spread. The export's median doubled; it is now copied and synced (B148), which is the likely
cause. Later fixes, among them the time limit of an inline slice, are not in this comparison. The figures of the README,
docs/performance.md and docs/scale.md are those of 0.2.0, and were not measured again. Costs in availability are in each bug's file.
