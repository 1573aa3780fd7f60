# B459: `job results` did not warn of a forgotten retry that followed a successful one

- **Found by:** the independent test of jobs after a recovery.
- **Symptom:** Retry 1 completed a first batch, and a recovery lost retry 2 of a second batch. `job results` reported 26 committed
  programs as aborted, without [the warning of B432](B432-failures-of-forgotten-retry.md).
- **Cause:** It looked for failures only in the latest retry.
- **Fix:** It looks in the job and in all retries, and warns at the first unsuccessful result that it returns.
- **Test:** `results_warn_of_a_forgotten_retry_that_follows_a_successful_one`.
- **Cost:** After a recovery, the check also runs for a job whose failures are all replaced.
