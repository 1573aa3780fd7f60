# Calls

A service needed two requests and a job for each program. A call is now one request to the program's home, which logs the launch
and holds the request until the result is applied. The catalog is read once per client and job. An index of results by id would
cost every program a key, so a repeated call searches the result list backwards instead, 5,000 keys per request.

The targets are 1.5 times the latency of a lone program, and a quarter of a batch's rate with 500 callers. All runs used 3 nodes
on a 32-core machine that other work kept at a load average of 57 to 88. There a node's threads waited up to 6 times as long for
a core as they ran. That slows 500 callers, who wait for four commits in turn, more than a batch.

| Variant, one hop, alternating | Calls per second | Batch programs per second |
|---|---|---|
| Sockets on the node's threads, each handler on the HTTP threads | 9,030; 8,543 | 68,234; 68,766 |
| The same, and the client yields before it flushes | 9,276; 7,811 | 58,766; 58,537 |
| With that yield, everything on the node's threads | 7,354; 6,823 | 82,027; 62,751 |
| With that yield, whole connections on 1 HTTP thread | 12,513; 13,400 | 77,225; 53,821 |
| With that yield, whole connections on 2 HTTP threads | 13,222; 9,968 | 57,006; 71,198 |

The last was kept, without the yield. All five parsed each call on a blocking thread by mistake, because the timeout layer hides
a body's length. That took 26 µs of CPU time per call in the third. With it fixed, `workload/measure_calls.py` gave, in 6 rounds:

| Hops | Latency of a call over that of `run` | Rate of 500 callers over that of a batch | Calls per second |
|---|---|---|---|
| 1 | 2.02, 0.76, 0.54, 1.09, 0.61, 1.18 | 0.21, 0.19, 0.16, 0.12, 0.11, 0.14 | 4,368 to 7,890 |
| 20 | 1.14, 0.89, 0.49, 0.68, 0.66, 0.41 | 0.24, 0.21, 0.28, 0.21, 0.20, 0.23 | 793 to 1,310 |

So the median latency meets its target, and the rate misses it. Before both changes the rate ratios were 0.10 to 0.15 and 0.16 to
0.25; the noise is as large as the gain.

On an idle 32-vCPU VM, 3 rounds at `995ee32` met both targets. The latency ratios were 0.83 to 0.89 with one hop and 0.85 to
1.03 with 20, and the rate ratios 0.31 to 0.43 and 0.28 to 0.31.
