# B295: a recovery just after a loss omits a shard, and hangs

**Found by** repeated runs of `changes_of_programs_whose_home_is_lost_are_listed`, of which 4 of 13 hung.

**Symptom.** `cluster recover` within a second of the loss of three of six disks waited for a shard that stayed stalled.

**Cause.** The leader of that shard had not resigned yet, and its two empty replicas had not learned of the loss. The plan counted
them as its quorum.

**Fix.** An empty replica does not count. The command then waits until the replicas report the loss.

**Test.** `leader_whose_followers_are_empty_does_not_show_that_its_shard_is_intact` in `recovery_procedure.rs`.

**Cost.** None.
