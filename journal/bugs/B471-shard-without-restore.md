# B471: a repeated restore omits the results of a shard that has lost the whole restore

- **Found by:** the independent test of jobs after a recovery.
- **Symptom:** A recovery restarted a data shard from a replica that had missed the restore. `restore --overwrite` then exited
  with 0, and 335 of 400 results existed. `job results` reports the others as abandoned.
- **Cause:** [The repeat of B310](B310-repeated-restore-omits-jobs.md) needs a shard on which the restore is incomplete. This one has
  no trace of it, like a shard that restarts empty, so the command restores only records.
- **Failed attempt:** `find_incomplete_restore` counted such a shard as incomplete. That passed the expected failure. But a continued
  restore skips the shards that have completed it: after a later import, `restore --overwrite` exited with 0 and restored 12 of 60
  records, and it restores all without the change.
- **Fix:** A restore into a cluster that has the jobs loads their lost results first, and then the records of all shards. See [the decision](../decisions/job-identity.md).
- **Tests:** `lost_results.rs` in `crates/meshvm/tests/export`.
