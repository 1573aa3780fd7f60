# B1303: a recovery forgets the ids of operations without asking

- **Found by:** an independent tester, on processes.
- **Symptom:** Shard 0 lost a finished import. `cluster recover` gave no warning, and the import's repeat overwrote a later write.
- **Cause:** The command asked only if a data shard knew a later job, or could not show that there was none. Data shards have no record of most operations.
- **Fix:** It asks for `--forget-jobs` whenever shard 0 restarts, before it changes anything, and its report has `has_forgotten_operations`. `restore --overwrite` brings back the ids of its backup (B1302).
- **Other options:** The installations on the data shards would show lost imports, but no export, backup or prune.
- **Other callers of the rule:** The same question covers a lost submission or first call of a job (B1402).
- **Cost:** One more confirmation in a recovery of shard 0 beside an intact data shard.
- **Test:** `recovery_asks_about_lost_ids_and_ends_a_finished_backup_without_changing_a_file`.
