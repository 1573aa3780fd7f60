# B431: a repeated restore loaded the results and history of a deleted job

- **Found by:** following a suspicion from the independent test of retries and restores.
- **Symptom:** A recovery returned a shard to its load, the job was deleted, and the restore was repeated. Later backups had
  no job and 6,709 of its results, which no command could delete.
- **Cause:** [The repeat of B310](B310-repeated-restore-omits-jobs.md) loads every program of the backup, and the catalog had
  already recorded the end of the deletion.
- **Fix:** If the catalog has completed the restore, the repeat purges the jobs that are deleted since, before it leaves the
  loading phase. Skipping them during the load would drop the keys that the undo of an older job needs.
- **Test:** `repeat_leaves_no_results_or_history_of_a_deleted_job`.
- **Cost:** Such a repeat reads the catalog, and sends two requests per data shard and deleted job.
