# B257: `ok-to-stop` approved a restart although a new voter was down

- **Found by:** the independent test of the operator's tools.
- **Symptom:** The target of a move crashed as it became a voter, and the approved restart stalled the shard.
- **Cause:** Only the voters of the cluster map counted, and the map lags behind the shard.
- **Fix:** A learner or target that does not answer counts as a voter.
- **Test:** `silent_target_of_a_move_counts_as_a_voter`.
