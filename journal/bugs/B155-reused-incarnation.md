# B155: A recovery after a total loss reuses an incarnation

Found by the independent test of the core. A recovered cluster lost all disks and was recovered again. One of the lost directories then returned, and stalled
every shard. A third recovery preferred that directory, and lost newer writes.

## Cause

Empty disks know no incarnation, so both recoveries chose the same one, and the two histories shared their epochs and indexes.

## Fix

| Option | Outcome |
|---|---|
| A random incarnation, or one from the clock | Not built. It has 16 bits, and a lost history with a higher one would replace the current one. |
| A list of the ids of all recoveries on each node, sent with Raft messages and maps | Chosen (`recovery/history.rs`). |

If neither of two lists continues the other, the earlier one's messages are ignored, and its starting node moves its files aside. No disk connects
the two recoveries, so only the nodes' clocks can order them: they must not have gone back by the time between the two. An id is
the start time of the last node, so that the repeat of an interrupted attempt usually has the same one.

A recovery that restarts shard 0 also adds its id to the first job number of its incarnation. So it reuses no number, unless the lost cluster
created more than one job per millisecond since its own recovery (`job_number_is_not_reused_after_the_loss_of_all_disks`). Clients do not depend on
that: the [catalog's id](B044-job-number-after-restore.md) fences them.

## Test and cost

`directory_of_a_recovery_that_all_disks_have_lost_changes_nothing`, with an equal and a later incarnation. Each batch of Raft messages has one more byte, and six per recovery.
