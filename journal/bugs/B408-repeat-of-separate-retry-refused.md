# B408: the repeat of a finished `--retry-failed` run was refused after a recovery

- **Found by:** the independent test of retries after a recovery.
- **Symptom:** It asked for `--repeat-writes`, although it could launch nothing.
- **Cause:** The rule of B347 applied to every selection of failures.
- **Fix:** It does not apply if the run names the linked retry, and a recovery has abandoned that on all shards.
- **Test:** `repeat_of_an_abandoned_separate_retry_returns_its_results`.
