# B263: a repeated undo succeeds after a restore has brought the writes back

**Found by** the independent tests, as a lead, and confirmed on real nodes.

**Symptom.** After a backup, `job undo` and `restore --overwrite`, another `job undo` exited with 0 and left the job's writes.

**Cause.** A reverted record stayed reverted in the plan whatever was written later, so that a repeat reports the same totals.

**Fix.** The writes of a restore have their own author in the history, and turn a reverted record into a conflict, as they do for
a first undo.

**Test.** `repeated_undo_reports_a_conflict_where_a_restore_has_replaced_its_revert` in
`crates/meshvm/tests/export/restored_jobs.rs`.

**Cost.** The record is a conflict also if the backup precedes the job.
