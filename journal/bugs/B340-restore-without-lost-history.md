# B340: an undo omits the writes that a restore has loaded after a recovery

**Found by** the independent test of the operator's tools.

**Symptom.** A shard was recovered empty, and `restore --overwrite` loaded its records. `job undo` exited with 0 and left the
job's write.

**Cause.** A restore of only the records loads no history, so the shard reported no changes.

**Fix.** If the cluster has had a recovery since the backup, the command counts the writes of each job and shard in both. Where
the cluster has fewer, it marks the job's history as incomplete (B308). Marking all jobs before the recovery would be simpler,
but would refuse `job changes` for those that have lost nothing.

**Test.** `job_whose_writes_a_restore_has_loaded_without_their_history_is_not_undone` in
`crates/meshvm/tests/export/restored_jobs.rs`.

**Cost.** Such a restore reads the history of the backup's jobs from the cluster. The changes of a marked job cannot be listed.

## B380: a second recovery drops the mark

**Found by** the independent test of retry and undo. `job changes` listed 51 of 60 writes and exited with 0.

**Cause.** Only the lost shard had the mark, and a restore of only the records ignored the marks of the backup.

**Fix.** It sends them to all data shards. **Test:** `second_restore_of_only_records_keeps_the_mark_of_an_incomplete_history`.

**Cost.** Every such restore reads the jobs of the backup once more.
