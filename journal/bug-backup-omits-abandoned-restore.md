# B308: a backup omits that the jobs of an abandoned restore cannot be undone

**Found by** the independent test of recovery.

**Symptom.** After `restore --abandon`, a backup and its restore, `job undo` took 47 of 50 balances from 1000 to 900.

**Cause.** `first_undoable_job` (B282) is only in `StoredRestore`, which no backup has.

**Open.** No fix has been attempted. A backup needs a mark for each job that cannot be undone.

**Test.** `backup_keeps_the_refusal_to_undo_a_job_of_an_abandoned_restore` in `crates/meshvm/tests/export/restore_repeats.rs` is
expected to fail.
