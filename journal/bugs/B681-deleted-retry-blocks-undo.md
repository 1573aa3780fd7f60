# B681: a deleted `--retry-failed` job without writes blocked the undo of its job

- **Symptom:** `job undo` was refused permanently, although nothing of the retry remained. 027f131 allowed it.
- **Cause:** The refusal of B485 could not tell whether a job with a purged history had written.
- **Fix:** The deletion of a separate retry closes it, asks the shards, and stores `had_writes` before the first purge. The first value
  counts, because a repeated deletion sees a purged history. The undo then checks the next retry of the chain.
- **Limit:** A job that an earlier release has deleted, or that is older than a loss of catalog entries, counts as having written.
- **Test:** `deleted_separate_retry_without_writes_does_not_block_the_undo`.
