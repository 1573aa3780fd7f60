# B147: A directory that returns after a recovery stalls the cluster

Found by the independent test of the core. A recovery of unconfirmed shards succeeded. A node was then restarted on the directory that it had lost, and
the shards stalled until a second recovery.

## Cause

Unconfirmed shards kept their logs and epochs. So the loss that the operator had accepted counted as new evidence.

## Fix

The recovery overrides them like lost shards, preferably at their leader. A returning disk is then of an earlier incarnation, and copies the shard.
Ignoring its evidence would not have been enough, because Raft never replaces applied entries.

## Test and cost

`directory_that_returns_after_the_recovery_of_unconfirmed_shards_changes_nothing`. The two other replicas of each unconfirmed shard copy it during the recovery.
