# Failover under full load

## Problem

The target is 0.5 s (p50) and 1 s (worst) from the fault of the busiest leader until all its shards commit stops again. After
[the timeouts](timeouts.md) were tuned, `bench failover` still measured a p50 of 0.7 to 1.4 s and up to 2.8 s.

## Where the time went

A scratch build logged every sync above 50 ms, every step above 40 ms, each phase of an election, and the device's counters once a
second. On a 32-vCPU VM with 32 nodes it showed two regimes, between which the VM's disk changes by itself.

| Regime | Disk | Idle CPU | A log sync | From the first pre-vote to the end |
|---|---|---|---|---|
| CPU-bound | 0.6 to 1.5 GB/s | 0 to 20% | 13 to 22 ms | 270 to 480 ms |
| Disk-bound | 0.44 GB/s | 55 to 70% | 100 to 400 ms | 580 to 1,260 ms |

The path had the candidate's vote, the voter's vote, the leader's first entry and the first stop, one after another. Each waits for the
sync in progress and then for its own, and on a busy node also for about four rounds of 10 ms. The benchmark adds up to one more commit,
because it waits for a stop after it has first seen the new leader. It was left as it is.

Two guesses were wrong. Failovers were as slow without a checkpoint as with one. Indexing a new leader's records takes 3 to 57 ms per shard,
and stalled no writes. Deleting log segments discards up to 1.2 GB in a second; its effect was not isolated.

## Changes

| Change | Effect |
|---|---|
| [A launch window that follows the sync time](launch-window.md) | Removes most of the disk-bound regime's queue. This is the largest gain. |
| The candidate asks for votes before its own is durable (`replication/ballot.rs`) | One sync less. Not timed by itself. |
| An election timeout of 250 ms instead of 300 | 50 ms for a pause or a cut, by construction. By itself on 50 one-core VMs it gave 21 to 61 false elections per job, against 0 to 44 on 50 others. |
| For 250 ms, the successors do not batch and, if busy, run only their new shards (`failover_priority.rs`) | See below. |

By itself, on a VM with other load and in one run each, the priority took pauses and cuts from 575 to 793 ms (without one of 1,608 ms on a slow
disk) to 513 to 691 ms without batching, and to 494 to 557 ms with the other shards paused as well. On the slow disk it did not help: 0.9 to 1.8 s,
against 0.9 to 1.6 s.

With the other three changes in place, on otherwise idle VMs, two runs of 60 and 36 s each, in ms:

| The successors | p50 | Worst |
|---|---|---|
| Work as usual | 455, 397 | 762, 995 |
| Do not batch | 399, 406 | 1,081, 661 |
| **Do not batch, and pause their other shards** | 437, 448 | 781, 744 |

Two earlier pairs of 24 s had worst times of 514 and 1,063 ms without the pause, and 472 and 761 ms with it. So the pause does nothing for the
median, and was kept for the tail, on a small sample. Its cost is that two nodes serve none of their other shards for 250 ms. It ends early if
the leader was only late, and happens at most once a second.

Four alternating runs of `bench failover --duration 30` at `2e00e88` on an idle VM confirmed the whole mechanism:

| | p50, ms | Worst, ms | Thousand stops per second |
|---|---|---|---|
| Without the priority | 580, 551, 464, 458 | 866, 774, 778, 757 | 115, 137, 132, 129 |
| **With it** | 382, 405, 493, 398 | 641, 768, 649, 629 | 163, 164, 157, 151 |

## The early vote request

A voter that loses its disk learns from its peers in which epoch it may have voted. That relied on the candidate having made the epoch durable
before it asked. Without that order, a candidate can forget the epoch, campaign in it again, and count a delayed vote whose sender has since
voted for another. So a vote returns a nonce of the candidate's start, and counts only after the candidate's log is durable. The
[model](model.md) finds two leaders in one epoch without the nonce.

The first version counted the votes before raft-rs had been told of the sync, and failed its assertion in simulator seed 53.

[By itself](keepalives.md#related-mechanisms-each-by-itself) the early request gained less than the spread, so `807767a` deleted it. Three runs
of `bench failover --duration 20` on an idle VM then had a p50 of 452, 461 and 404 ms, and a worst time of 660, 554 and 534 ms.
The nonce stays: two lost disks can make a candidate reuse an epoch in either order.

| Not built | Reason |
|---|---|
| The voter answers before its vote is durable | A crash of the voter and a lost disk of the candidate could then reuse an epoch. |
| Serve before the first entry commits, if the voter's log equals the candidate's | The first offers need a round trip anyway, so it would save less than a sync. |
| Small group commits on all nodes but the successors | It helps only nodes that share a disk. |
| Staggered checkpoints, recycled log segments | Failovers of 1.4 s had neither a checkpoint nor a deletion. |

## The cost on oversubscribed machines

Four clusters of 50 one-core VMs with 4 nodes each ran 3 jobs of 25,000 programs on `0c6e876` and 3 on `275e6fb`, half of them in each order.

| | Wall time: median, range (s) | Elections without a fault, in all 12 jobs (801 shards) |
|---|---|---|
| Before | 26.6, 25.1 to 47.8 | 365 |
| After | 26.5, 24.8 to 44.1 | 379 |

Two earlier comparisons had looked like a regression. In one, on 100 machines, the new code took 23.5 to 45.8 s against 23.1 to 27.4 s, but its
slowest jobs were the first to use that much of the machines' memory. In the other it took 30 to 50 s against 26 to 35 s, with six times the
elections, but on different machines. Only the crossover controls for both.

## A checkpoint that hangs

Once its memtables or its log are full, a node runs no stop and drops appends, so its memory stays bounded. But its log still synced, so it
stayed the leader, and its shards stalled for good. It now resigns after 10 s of that, does not campaign, and reports the problem. It resigns
only if its last entry is committed: followers that wait for a checkpoint too would not do better. The timeout was not tuned. The 2 s
of a stalled log were not tried, because checkpoints under load take seconds.

## What remains

In nine runs of 60 s, 3 of 174 failovers took over 1 s: 1.14, 1.24 and 4.63 s. Those runs were not traced, so their causes are unknown. In three traced
runs the slowest took 934 ms, during a checkpoint period in which the cluster had 197 syncs above 50 ms.

- When the disk suddenly slows down, the stops that are already in flight can queue about 70 MB, which no launch window holds back.
- A successor that must wait for a checkpoint was the suspect for the 4.63 s. In the three traced runs, one node waited once, for 35 ms.
- With the threshold of 30 ms, a host that took 10 to 29% of the vCPUs' time gave a p50 of 0.67 s and a worst of 1.35 s.
