# B308: a backup omits that the jobs of an abandoned restore cannot be undone

**Found by** the independent test of recovery.

**Symptom.** After `restore --abandon`, a backup and its restore, `job undo` took 47 of 50 balances from 1000 to 900.

**Cause.** `first_undoable_job` (B282) is only in `StoredRestore`, which no backup has.

**Fix.** A data shard keeps the numbers of the jobs with an incomplete history in one key, which replaces `first_undoable_job`.
A backup has them as `JobEntry::IncompleteHistory`, and its restore gives them to every data shard. The check is in
`find_key_range`, so `job changes` is refused too; it used to list a part and exit with 0.

The other facts that only a data shard has were checked. A lost cancellation or undo leaves an abandoned job, which accepts no
launch. The launches and the history of a forgotten job (B279) are in a backup. A purge was missing (B309).

**Test.** `backup_keeps_the_refusal_to_undo_a_job_of_an_abandoned_restore` in `crates/meshvm/tests/export/restore_repeats.rs`.

**Cost.** A new entry in backups of format version 3, only after a recovery or an abandoned restore.
