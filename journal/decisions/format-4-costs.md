# What the fixes of format version 4 cost

The check by key adds a read set to each state, and watermarks add to heartbeats and logs. The question was whether they slow the main job. Against
them stand [two syncs per hop](two-syncs-per-hop.md) and [cheaper scans](vm-scan-cost.md), whose own gains are in those entries.

Release builds on an idle 32-core VM with 32 nodes, four alternating runs with fresh seeds. No answer was wrong. "After" has those four changes,
and lacks only the relayed watermarks of B700 and the fixes B701, B720 and B721.

| | `027f131` | After |
|---|---|---|
| `main`, wall time (s) | 5.24, 5.26, 5.15, 5.67 | 5.14, 4.94, 5.41, 5.15 |
| `main`, CPU per stop (µs) | 113, 113, 108, 120 | 110, 111, 116, 116 |
| `main`, bytes sent per stop | 5,530 to 5,560 | 6,290 to 6,310 |
| `main`, bytes logged per stop | 4,330 | 4,570 to 4,580 |
| `scan`, wall time (s) | 2.46, 2.31, 2.08, 2.43 | 2.21, 1.90, 2.22, 2.13 |
| `scan`, CPU per stop (µs) | 234, 224, 203, 226 | 222, 194, 221, 209 |
| `scan`, bytes sent per stop | 10,050 to 10,200 | 12,090 to 12,330 |
| `lone --programs 100`, median of a program of 20 hops (ms) | 45.3, 43.1, 41.1, 45.8 | 33.3, 30.1, 41.4, 33.0 |
| `atomic-counter --programs 50000`, CPU per stop (µs) | 128, 127, 121, 130 | 125, 120, 128, 121 |

The times of `main` are equal within their spread. The states send 13% more bytes in `main` and 20% more in `scan`; an earlier estimate for the read set had predicted 14% for `main`.
That matters more between machines, where it is not measured yet.

Builds without link-time optimization had shown 25 to 55% more CPU time for atomic adds than the release build of `027f131`. With equal builds there is no difference.
