# B444: an abandoned retry without ids kept its job interrupted for ever

- **Found by:** the independent test of upgrades and recoveries.
- **Symptom:** In the case of [B406](B406-retry-without-ids-hides-results.md), the next retry completed all programs, but `job
  results` exited with 1 and `--inputs-from` was refused.
- **Cause:** The submission of the abandoned retry stays open, and a job is complete only if all its retries are.
- **Fix:** An abandoned retry that is known to have launched nothing counts as complete.
- **Test:** `abandoned_retry_without_ids_does_not_keep_its_job_interrupted`.
- **Cost:** The status of such a job reads its results. After a later recovery of shard 0 or a restore, it is interrupted
  again, because the ids may then be lost.
