# Cluster version 5 leaves the throughput unchanged, and slows a lone program

The fixes add checks to the write path, so `66d9ce06` and `d09bc69b` were compared with `meshvm bench`. They ran alternately, four times each, as release builds on an otherwise idle AMD EPYC with 32 cores. No run found a violation.

| Workload | Measure | `66d9ce06` | `d09bc69b` |
|---|---|---|---|
| `main` | Duration, s | 5.20, 4.56, 4.26, 4.05 | 4.28, 4.26, 4.29, 4.67 |
| `main` | CPU time per stop, µs | 119, 96, 92, 89 | 94, 94, 95, 97 |
| `scan` | Duration, s | 1.42, 1.86, 1.73, 1.83 | 1.52, 1.65, 1.81, 1.65 |
| `lone` | Median latency, ms | 40.0, 36.1, 37.9, 37.8 | 42.5, 40.8, 40.4, 39.8 |

`main` and `scan` differ by less than their runs do. `lone` is about 7% slower.
The likely cause is the rename of the write stamp at each group commit (B635), which was not measured by itself. It stays, because without it a copy of a running node's directory loses confirmed writes.
