# B317: `restore --abandon` times out after an interrupted restore and a restart

- **Found by:** the independent test of the fixes to restore and recovery.
- **Symptom:** With B274's trigger, the command failed until `cluster recover`.
- **Cause:** It asked the stalled data shards for their status before it sent them an incarnation. It also sent its own
  incarnation to the data shards first, so that its interruption and a restart stalled the metadata shard.
- **Fix:** If the metadata shard has an incomplete restore of jobs, no other shard is asked. The metadata shard takes the new
  incarnation first, as in a restore.
- **Rejected:** Sending the metadata shard's incarnation before every status request. That confirms a shard which may have been
  rolled back, without abandoning its programs.
- **Tests:** `restore_that_is_interrupted_between_two_incarnations_is_abandoned_after_a_restart` and
  `interrupted_abandon_completes_after_a_restart` in `crates/meshvm/tests/export/restore_repeats.rs`.
- **Cost:** None.
