# Timeouts under load

## Problem

Fixed timeouts feed an overload. On 100 nodes that shared a busy machine, every stop cost 11 messages and 0.6 probes, and leaders resigned
because they heard no follower. But long timeouts make a failover slow.

## Options tried

`bench failover` at 50,000 programs, 16 nodes, quiet machine. It alternates a kill, a pause and a cut.

| Election timeout | Probes and leader queries | Failover p50 / worst (ms) |
|---|---|---|
| 350 ms + 3 x the node's longest recent step, at most 200 ms, or the lateness of two peers | multiples of the measured hop latency | 334 to 536 / 670 to 716 in three runs of 10 s; 1,011 / 1,496 in a later run of 25 s, which includes checkpoints |
| 300 ms + 3 x what **two** nodes are late by beyond 50 ms; a node's own pause only shifts its timers | the same | see `docs/performance.md` |

One long step, such as freezing the memtables, is not evidence of overload, yet it had nearly tripled the timeout for seconds.

## What remains

Under full load the detection is not the largest part. An election and the first stop need four syncs in a row: the candidate's vote, the
follower's vote, the leader's first entry, and the stop. In one trace the campaign began 12 ms after a kill, and the leader served 380 ms later.
Sending the vote request before the candidate's own vote is durable would save one sync, but the rejoin rule relies on that order.
