# B458: a job of 0.2.0 refused later batches of equal size

- **Found by:** the independent test of the fixes to jobs and restores. It is a regression of the fix of B422.
- **Symptom:** Without any fault, 11 of 600 concurrent HTTP batches got status 400.
- **Cause:** The check also compared a run with the submissions of this release, and with JSON, whose ids no release
  converts.
- **Fix:** A job's record counts its submissions of 0.2.0. Only those are compared, and only with a table.
- **Test:** `job_of_format_version_2_accepts_further_batches_of_equal_size`.
