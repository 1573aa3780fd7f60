# B1135: A recovery omits a lost shard whose old replica still rejoins

- **Found by:** `retry_whose_origin_was_lost_with_its_writes_does_not_run_again_after_their_restore`, which hung in 5 of about 40 runs on a loaded machine.
- **Symptom:** `cluster recover` restarts the other shards, and then waits for its whole timeout of 600 s for one that is stalled. Nothing is lost.
- **Cause:** That shard had an empty disk, an old one, and a leader that had not resigned yet. The old replica had just started and had not seen the loss, so the plan took it and the leader for a quorum.
- **Fix:** A rejoining replica does not count for that quorum. The command repeats its plan until the replica has its verdict. The message is released, so the replica reports its rejoin as a reserved `mark_generation`,
  which clients of version 4 read only of leaders. A new request would depend on the active version, which a lost metadata shard cannot tell.
- **Other callers of the same rule:** None. `accept-disks` selects rejoining replicas by `awaited_nodes`.
- **Limit:** A shard that loses its disks after the plan is made, or a replica on a node of version 4, still makes the command wait for its timeout.
- **Cost:** None.
- **Test:** `follower_beside_an_empty_disk_shows_that_its_shard_is_intact_only_after_its_rejoin`.
