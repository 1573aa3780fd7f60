# B429: a recovery forgot the restored ids of deleted jobs without `--forget-jobs`

- **Found by:** following a suspicion from the independent test of retries and restores.
- **Symptom:** A backup had one job, which was deleted. After its restore, shard 0 was recovered from an earlier replica.
  `cluster recover` asked for no option, and the repeated job committed 53 of 60 payments twice. [The guard of
  B390](B390-abandon-drops-catalog-of-loaded-records.md) missed the same backup.
- **Cause:** Both take the last job number of the data shards as their evidence, and a restore raised that only by loading
  programs.
- **Fix:** After the catalog and before the records, a restore sends the last job number of the backup to all data shards.
- **Test:** `recovery_that_loses_only_restored_ids_of_deleted_jobs_needs_forget_jobs`,
  `catalog_of_only_deleted_jobs_is_dropped_only_with_forget_jobs`.
- **Cost:** One entry per data shard, with a new request and command in format version 3. A cluster that 0.2.0 has restored
  has this evidence only from its next job on.
