# B430: `job undo` reverted a part of a job whose retry and interrupted deletion a recovery had lost

- **Found by:** following a suspicion from the independent test of retries and restores.
- **Symptom:** The undo reverted 30 records, left the 25 of the retry, and exited with 0. So did `job changes`.
- **Cause:** A deletion purged the retries before the job. In between, the data shards had neither the history of the retry,
  which is [the evidence of B279](B279-B393-forgotten-retry.md), nor the purge of the job, which refuses an undo.
- **Fix:** It closes the retries, purges the job, and then purges the retries.
- **Test:** `job_whose_interrupted_deletion_and_retry_are_lost_has_no_partial_undo_or_changes`.
- **Cost:** One more request per data shard and retry.
