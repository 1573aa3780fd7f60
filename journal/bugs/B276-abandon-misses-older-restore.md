# B276: `restore --abandon` misses a restore to which a recovery has set a shard back

**Found by** the independent test of jobs.

**Symptom.** The status and exports asked for the command, which found no incomplete restore.

**Cause.** It considered only the restore with the highest number.

**Fix.** It abandons a restore that is incomplete on any shard.

**Test.** `restore_that_a_shard_has_returned_to_can_be_abandoned` in `crates/meshvm/tests/export/restore_repeats.rs`.

**Cost.** None.
