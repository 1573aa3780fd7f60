# Priorities and pauses

## The problem

A job of 1,000 invoices (76,000 short stops) took 2.2 to 2.5 s alone and 16.2 to 17.3 s beside four jobs whose stops compute for some
milliseconds (3 nodes, release build). Jobs took equal turns by gas, so a team gained by submitting more jobs. The target is 1.5 times.

## Where the setting lives

| Option | Verdict |
|---|---|
| In each token | Rejected. It costs every hop a byte, changes the logged `Transfer`, and cannot change a program in flight. |
| In the definition | Rejected. Shards compare definitions by their bytes, so it could never change. |
| In the catalog with a version, and sent to every data shard like a cancellation | Built. A late request has a lower version. The catalog records the version that all shards have, so only a change costs a broadcast, and `job status` shows an interrupted one. |

## Sharing the core's thread

An order of stops alone was not built. A short stop spends most of its time in messages and commits, behind the steps of the other jobs, so the lower
priorities must leave the node idle at times. The price is bounded by a reservation that only work earns.

All times below are of a debug build on a machine with 3 to 7 runnable threads per core, so only the large differences count.

| Version | Alone | High, beside four normal jobs |
|---|---|---|
| Normal priority | 7.6 and 7.8 s | 58 s |
| 64 ns of reservation per gas; throttled jobs get 10 gas per microsecond; real time | 7.8 to 25.7 s | 52, 56 and over 100 s |
| 256 us per stop and 16 ns per gas; throttled jobs get a sixteenth of the higher gas and 3 gas per microsecond; a step counts for at most 10 ms; requests for states count too | 5.9, 5.5 and 5.5 s | 7.8, 5.9 and 6.7 s (37.5 s at normal priority) |

The first version failed because its constants assumed a node with a whole core. With a fifth of one, the fixed rate was a third of the node. The high job then
ran so slowly that its reservation drained faster than it grew, and the throttle ended. The four changes of the second version were measured only together.

In the lockstep test, whose nodes have a fixed budget of gas per step, the ratio must stay below 1.5 while each other job continues.

The cost: a priority that has a backlog and uses an eighth of a node throttles the lower ones fully, although the node is then mostly idle.
At first every stop reserved the node, also without a backlog ([B1060](../bugs/B1060-throttle-without-backlog.md)). A job of very few programs earns little reservation, so it goes first but still has the latency of a busy node.
Delegates and run-ahead do not know priorities. They are limited by the stops that leaders run.

## Pausing

| Option | Verdict |
|---|---|
| Keep the stops in the inbox, and skip the job | Rejected. Their states, tokens and ghosts would fill the pools that other jobs need. |
| Send each program home and park it, like a parent | Rejected. It adds a hop and a stored form for backups, and the outbox already is such a form. |
| Drop everything volatile, and leave the program in its outbox | Built. Resuming is the path of a failover. |

Two things would have leaked from a paused job to others: the number of transfers sets the batching delay of a node, and the number of queued
launches has one limit per shard. Both now omit paused jobs. The simulator found that the limit must not apply to the paused job itself either,
because the restore of a paused job with more launches never ended.

Resuming rebuilds every state. When four jobs with 10,000 programs were resumed 1 s before the high job, that took 8.2 and 8.5 s instead of 4.8 to 6.6 s.
