# B271: `restore --overwrite` writes nothing after a recovery

**Found by** the independent test of the operator's tools.

**Symptom.** It exited with 0, and the cluster had 247 of 300 records.

**Cause.** A repeat of a completed restore that had launched programs wrote nothing, even if a recovery had emptied shards since.

**Fix.** That applies only while the cluster has the incarnation of the backup.

**Test.** `completed_restore_is_written_again_after_a_recovery` in `crates/meshvm/tests/export/restore_repeats.rs`.

**Cost.** None.
