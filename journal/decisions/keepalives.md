# Keepalives

## Problem

Heartbeats left from the core's thread, so an overloaded leader looked like a paused one. `bench dense` had 25 elections without a fault.

A scratch build logged each phase of that thread above 20 ms, in one run of `bench failover --nodes 6 --programs 20000 --duration 40`:

| Phase | Count | Total, s | Longest, ms |
|---|---|---|---|
| Handling events | 484 | 35.9 | Not separated from the injected pauses |
| Beginning a checkpoint | 47 | 3.8 | 143 |

In a second run of 18 s, `PurgeJob` requests were 16.3 s of the about 19 s spent in events above 2 ms, and one took up to 89 ms.

## Design

A thread with its own connections sends a keepalive every 50 ms while a heartbeat is late. It stops after 2 s, and a follower also
ignores keepalives once its shard has been silent for 2 s, so a leader that is stuck is still replaced. The price is a third lane, and 2 s
instead of 250 ms to detect a blocked thread. A node's own lateness no longer extends its election timeout.

## Measured

On a 32-vCPU VM at a load average of about 20, with the command above:

| `--duration` | Faults | p50, ms | Worst, ms |
|---|---|---|---|
| 40 | 14 | 425 | 532 |
| 24 | 9 | 381 | 447 |
| 18 | 7 | 402 | 424 |

There is no paired run without keepalives, and `dense` was not repeated on 400 nodes. The earlier failover of 4.1 s did not
recur at this size, so its cause is unknown.

## Related mechanisms, each by itself

Three alternating runs of a build without LTO, at a load average of 80 to 110.

| Mechanism | Figure | With | Without |
|---|---|---|---|
| `failover_priority` | p50 of `failover --nodes 5 --programs 8000 --duration 15`, ms | 553, 524, 465 | 651, 589, 500 |
| The early vote request | The same | 553, 524, 465 | 766, 480, 446 |
| `idle` | % of a core of a new node, `dense --nodes 8 --programs 500 --duration 5` | 0.60, 0.46, 0.64 | 0.86, 1.00, 0.88 |
| Migration of tasks between runtimes | CPU per stop of `main --nodes 3 --programs 12000`, µs | 89, 97, 88 | 62, 90, 85 |

Only the gain of `idle` exceeds the spread. The migration can help only with free cores, which these runs lacked.
