# B407: on a cluster that 0.2.0 has restored, any recovery made retries need `--repeat-writes`

- **Found by:** the independent test of retries after a recovery.
- **Symptom:** A retry was refused although the recovery had left shard 0 intact.
- **Cause:** A restore of 0.2.0 did not store its incarnation, so the rule of B347 took the current one.
- **Fix:** The first request to the catalog after the upgrade stores the current incarnation with the restore. That is at
  least the true one, also if a recovery loses the entry and it is stored again. The check of the retention sends such a
  request every 10 s.
- **Test:** `restore_counts_only_the_recoveries_before_the_upgrade`. No fixture has a restored cluster, so the upgrade from
  0.2.0 was run separately.
- **Cost:** A recovery between that restore and the upgrade still counts.
