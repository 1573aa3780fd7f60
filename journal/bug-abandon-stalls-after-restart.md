# B317: `restore --abandon` times out after an interrupted restore and a restart (open)

- **Found by:** the independent test of the fixes to restore and recovery.
- **Symptom:** With B274's trigger, the command fails until `cluster recover`.
- **Cause:** It asks the stalled data shards for their status before it sends them an incarnation.
- **Fix:** Not attempted.
- **Test:** `restore_that_is_interrupted_between_two_incarnations_is_abandoned_after_a_restart` is expected to fail.
