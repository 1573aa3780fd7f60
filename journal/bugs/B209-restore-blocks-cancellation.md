# B209: a restore waits for a program that cannot be cancelled

**Found by** the independent test of the fixes of restore.

**Symptom.** `restore --overwrite` waited for a looping program of a job with calls. The cluster refused all work, including `job
cancel`, also after the command had ended.

**Cause.** Since [B48](B048-late-restore-batch.md), the restore waited only after it had begun, and the catalog refused every
request from then on.

**Fix.** It waits for the programs that exist at its start before it changes anything, and names their jobs. It still waits for
later launches after it has begun, but jobs can then be read, cancelled and deleted.

**Test.** `restore_excludes_nothing_while_it_waits_for_earlier_programs` and
`jobs_can_be_read_cancelled_and_deleted_during_a_restore_of_records` in `crates/meshvm/tests/export/restore_concurrency.rs`.

**Cost.** A few requests per shard and running job.

## A lost backup

**Symptom and cause.** Only the same backup completed an interrupted restore. Without it, the cluster refused jobs for ever.

**Fix.** `restore --abandon` restores an empty backup under the next number, which also fences the interrupted command. If jobs
were being restored, it abandons them as a recovery does, because a home may lack a launch whose writes are loaded. The cluster
cannot decide this by a timeout: its records are a mix of two states, and only the operator knows that the backup is lost.

**Test.** `incomplete_restore_fails_exports_undos_and_the_status_until_it_is_abandoned` and
`abandoned_restore_of_jobs_runs_none_of_their_programs_again` in `crates/meshvm/tests/export/restore_repeats.rs`.

**Cost.** One option.
