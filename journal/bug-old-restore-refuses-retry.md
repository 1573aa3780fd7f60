# B407: on a cluster that 0.2.0 has restored, any recovery makes retries need `--repeat-writes` (open)

- **Found by:** the independent test of retries after a recovery.
- **Symptom:** A retry was refused although the recovery had left shard 0 intact.
- **Cause:** A restore of 0.2.0 did not store its incarnation, so the rule of B347 takes the current one.
- **Fix:** Not attempted. The migration could store that incarnation.
- **Test:** None yet.
