# B338: retention deleted a job whose `--retry-failed` of 0.1.0 was interrupted

- **Found by:** the independent test of the operator's tools.
- **Symptom:** The repeat after the upgrade failed for ever.
- **Cause:** 0.1.0 did not record which job a retry belongs to.
- **Fix:** An interrupted job of 0.1.0 keeps every earlier job with unsuccessful programs. The name `JOB-retry` would miss a
  retry with its own `--job-id`.
- **Test:** `interrupted_job_of_format_version_1_keeps_the_jobs_that_it_may_retry`.
- **Cost:** Unrelated unsuccessful jobs stay until the interrupted job is completed, cancelled or deleted.
