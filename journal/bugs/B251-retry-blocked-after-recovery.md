# B251: after a recovery, a second retry could not find its inputs

- **Found by:** the independent test of the operator's tools.
- **Symptom:** The retry failed for ever, blamed release 0.1.0, and blocked `--retry-failed`.
- **Cause:** The failures came from the homes of the first retry, but the inputs only from those of the job.
- **Fix:** An input that the job lacks is read from its retries.
- **Test:** `retries_outlive_the_lost_programs_that_they_have_replaced`.
