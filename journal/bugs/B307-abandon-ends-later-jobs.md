# B307: `restore --abandon` abandons the programs of later jobs

**Found by** the independent test of recovery.

**Symptom.** A recovery returned one data shard to a completed restore. `restore --abandon` then ended a new program after 16 of
3,000 stops, and its undo was refused.

**Cause.** The command always began a new incarnation if the restore had the scope of jobs.

**Fix.** It begins none if the metadata shard has completed the restore: the recovery has abandoned the restored jobs already.

**Test.** `abandoning_a_restore_that_had_completed_keeps_later_jobs` in `crates/meshvm/tests/export/restore_repeats.rs`.

**Cost.** None.
