# B1302: a restore forgets the ids of operations

- **Found by:** an independent tester, on processes.
- **Symptom:** A pipeline of `import URL --operation-id` and `run --job-id` was repeated in a restored cluster. The import ran again and the job did not, so the job's writes were lost.
- **Cause:** Backups omitted all operations, so that a restored cluster would not resume them.
- **Fix:** From version 5 on, the catalog of a backup has the finished operations that a command can repeat, as of the cut. `MergeCatalog` adds those whose ids the cluster lacks, in a restore of either scope.
  It follows the records: before them, the repeat of an import would report rows that an abandoned restore lacks.
- **Other callers of the rule:** The epochs of writers guard against repeats too (B1400). An export, backup or prune with a generated id is omitted, because each backup would otherwise upload the catalog again.
- **Cost:** Backup format version 5, which needs cluster version 5. A restore reads the catalog once more. An operation whose number the cluster has used gets the next one, so `operation list` shows it out of order.
- **Test:** `repeat_of_a_finished_import_stores_nothing_after_any_restore`.
