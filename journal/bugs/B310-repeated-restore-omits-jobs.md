# B310: a repeated restore omits the results and history that a recovery has lost

**Found by** the independent test of recovery.

**Symptom.** A recovery returned one data shard to a completed restore. After the repeat, 9,986 of 60,000 results stayed lost.

**Cause.** The fix of B287 made that repeat a new restore of only the records.

**Fix.** The repeat continues the earlier restore if the catalog has no job beyond those of the backup. After a later job, it does so
too, and then restores the records of all shards, so that no part of that job's writes stays. A loading shard records the loads in
its history once a job has written there, so the undo of that job reports conflicts, also if the command ends between the two.

**Tests.** `repeat_of_a_restore_that_had_completed_loads_the_lost_results_and_history`,
`repeat_after_a_later_job_loads_the_lost_results_and_history` and
`undo_of_a_later_job_conflicts_with_the_records_that_a_repeated_restore_has_loaded` in
`crates/meshvm/tests/export/restore_repeats.rs`.

**Cost.** After a later job, the records are read twice.

## B379: the repeat fails for ever once a job with queued programs is deleted

**Found by** the independent test of retry and undo, as a regression of this fix. The cluster stayed degraded.

**Cause.** The repeat launches the queued programs again. It accepted `JobAbandoned`, but a home returns `JobDeleted` first.

**Fix.** It skips the programs of a deleted or undone job. **Test:** `repeat_skips_the_queued_programs_of_a_deleted_job`.
