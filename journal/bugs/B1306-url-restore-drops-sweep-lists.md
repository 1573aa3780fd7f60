# B1306: `restore URL` drops the partition lists of sweeps

- **Found by:** an independent tester, on processes.
- **Symptom:** A sweep that was launching during `backup URL` could never be resumed in the restored cluster.
- **Cause:** A restore skips the blocks of jobs that were created after the cut, and recognized those by the summaries that it had read. The task that loads one shard's files reads no summary, so it skipped all blocks.
- **Fix:** It compares a block's job with the last number of the catalog, which a task asks shard 0 for. Existing backups have the blocks, and now restore whole.
- **Other callers of the rule:** No other arm of `load_job_entries` reads what earlier entries have left.
- **Cost:** One request to shard 0 per task.
- **Test:** `interrupted_sweep_is_resumed_after_a_restore_from_a_url`.
