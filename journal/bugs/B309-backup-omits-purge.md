# B309: a backup omits that the history of a job is purged

**Found by** the independent test of recovery.

**Symptom.** A recovery lost the deletion of a job. After a backup and its restore, `job undo` reverted 7 of 60 records and
exited with 0.

**Cause.** The purge (B283) is only in `JobFlags`, which a restore derives from the catalog.

**Fix.** A backup lists the purged jobs that precede a recovery among those with an incomplete history (B308).

**Test.** `backup_keeps_the_refusal_to_undo_a_purged_job` in `crates/meshvm/tests/export/restored_jobs.rs`.

**Cost.** That of B308.
