# Timeouts under load

## Problem

Fixed timeouts feed an overload. On 100 nodes that shared a busy machine, every stop cost 11 messages and 0.6 probes, and leaders resigned
because they heard no follower. But long timeouts make a failover slow.

## Options tried

`bench failover` at 50,000 programs, 16 nodes, quiet machine. It alternates a kill, a pause and a cut.

| Election timeout | Probes and leader queries | Failover p50 / worst (ms) |
|---|---|---|
| 350 ms + 3 x the node's longest recent step, at most 200 ms, or the lateness of two peers | multiples of the measured hop latency | 334 to 536 / 670 to 716 in three runs of 10 s; 1,011 / 1,496 in a later run of 25 s, which includes checkpoints |
| 300 ms + 3 x what **two** nodes are late by beyond 50 ms; a node's own pause only shifts its timers | the same | see below |

One long step, such as freezing the memtables, is not evidence of overload, yet it had nearly tripled the timeout for seconds.

## Where a failover's time goes

`--log debug` shows each phase. `bench failover` on 5 nodes with 10,000 programs, on a busy VM, one run each, in ms:

| Phase | Before | After | Change |
|---|---|---|---|
| Kill, until the first pre-vote | 110 to 140 | 65 to 90 | None intended. The kernel frees the process's memory before it closes its sockets. |
| Pause or cut, until the first pre-vote | 300 to 450 | 290 to 330 | A follower skips its stagger of 40 ms if a candidate's log is behind its own |
| Pre-vote, until the leader serves | 25 to 240 | 10 to 245 | It sorts its deferred writes while its first entry commits |
| Until the benchmark sees a stop | 60 to 270 | 30 to 105 | It announces itself when elected and keeps early offers (`elected_leader.rs`). Before, it refused them, and the senders polled. |

Two more causes made single failovers much slower:

- **Inflated timeouts.** Freezing the memtables took 105 to 120 ms on all three replicas at about the same time, and a node that had been cut off
  saw all its peers late. Timeouts of 0.7 to 1 s followed, and such a node also refused the other follower's pre-vote. A voter now requires at
  most 450 ms of silence. The freeze reuses the tree of the links that stay in the log, and took 57 to 95 ms before its keys were copied in
  one step. Rebuilding that tree in bulk was no faster (74 ms), and needed more memory.
- **Checkpoints.** While 27 nodes wrote one, an empty log sync took 371 ms, against 10 to 15 ms under full load. The store now starts the
  write-back of its pages every 3 ms, and waits for the previous part (`store/writeback.rs`). On 6 nodes, log syncs above 50 ms fell from 52
  and 36 to 15 and 17, and those above 100 ms from 9 and 8 to 0 and 3. Checkpoints took 1.35 and 1.76 s instead of 1.07 and 1.46 s.

The table was measured with more eager rules: a voter required at most 300 ms, and a stale candidate cancelled the other follower's whole timeout.
On 40 nodes at a load average of 65, the first launches then caused 22 elections without a fault, up to five in a row for one shard: the
deposed leader got pre-votes before the winner was heard. So a replica now also refuses pre-votes just after it has voted.

With that rule, two runs of `main` on 40 nodes of the same busy VM had no election.

## Measured

`bench failover --duration 17` or `18` on a 32-core VM that ran nothing else, but whose host was shared. All had 0 violations.

| Commit | Nodes | p50 of three runs (ms) | Worst (ms) | Stops per second |
|---|---|---|---|---|
| `2b93419`, contended CPUs | 16 | 596, 596, 477 | 856, 843, 2,331 | 93,000 to 103,000 |
| `0772329`, before the paced write-back | 28 | 920, 1,076, 831 | 1,253, 1,234, 1,524 | 136,000 to 173,000 |
| `ae68aaa` | the default | 1,118, 493, 823 | 1,598, 734, 1,785 | 123,000, 169,000, 136,000 |

The target was met in one of these nine runs, so **the changes above did not make it reliable**. These runs were not traced. At `ae68aaa` the
slow runs had less throughput, and a local trace was dominated by syncs, which points to the one disk that all nodes share.

## What remained

An election and the first stop needed four syncs in a row, on a disk that all nodes saturate. A bound on the log batch in front of a vote would
not have helped: candidates had at most 350 KB unsynced, and the queue was the device's. [failover.md](failover.md) continues from here, and lowers
the base timeout to 250 ms.
