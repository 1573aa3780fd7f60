# B471: a repeated restore omits the results of a shard that has lost the whole restore (open)

- **Found by:** the independent test of jobs after a recovery.
- **Symptom:** A recovery restarted a data shard from a replica that had missed the restore. `restore --overwrite` then exited
  with 0, and 335 of 400 results existed. `job results` reports the others as abandoned.
- **Cause:** [The repeat of B310](B310-repeated-restore-omits-jobs.md) needs a shard on which the restore is incomplete. This one has
  no trace of it, like a shard that restarts empty, so the command restores only records.
- **Failed attempt:** `find_incomplete_restore` counted such a shard as incomplete. That passed the expected failure. But a continued
  restore skips the shards that have completed it: after a later import, `restore --overwrite` exited with 0 and restored 12 of 60
  records, and it restores all without the change.
- **Not tried:** Loading the jobs of that shard, and then the records of all shards, as B310 does after a later job.
- **Test:** `repeat_loads_the_results_of_a_shard_that_has_lost_the_whole_restore` is expected to fail.
