# B102: a replica with a hung log counted as healthy

- **Found by:** the independent test of membership changes and network faults.
- **Symptom:** `cluster status` said healthy, and `ok-to-stop` approved a restart that stalled shards.
- **Cause:** The status of a replica did not read the delay of its syncs.
- **Fix:** After 2 s without a sync it reports a problem, and counts towards no quorum. So does one whose checkpoint is stalled.
- **Test:** `follower_whose_log_hangs_is_no_part_of_a_quorum`.
- **Cost:** None.
