# B803: A backup or an export waits for ever for a node whose disk hangs

- **Found by:** the simulator, seed 7209 at the commit "Count a cancellation once, however often it arrives".
- **Symptom:** `backup URL` stays in its step `records` for as long as one node's log hangs, although all shards serve.
- **Cause:** A task waited without a limit for a checkpoint of its node, whose worker still answered the polls. An incremental backup sends its tasks to the replicas of the last one, also if they lead nothing.
- **Fix:** After 10 s, the task goes to the shard's leader.
- **Test:** `backup_leaves_a_replica_whose_disk_hangs`, which stalls a disk during the checkpoint that a task has requested.
