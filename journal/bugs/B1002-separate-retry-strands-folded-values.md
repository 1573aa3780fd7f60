# B1002: A separate retry makes the folded values of a job unreadable

- **Found by:** `run --retry-failed` on a job with `--combine` of which 6 of 60 programs had failed.
- **Symptom:** The run succeeded with the combined value of only the 6 programs. The first job kept its failures, so it had no combined line, and `job retry`
  refused it from then on. No command could read the values of the other 54.
- **Cause:** A separate retry excludes `job retry`, which is the only way to complete such a job.
- **Fix:** `--retry-failed` refuses a job with a combiner, and names `job retry`.
- **Test:** `test_retry_adds_the_missing_values_and_cannot_change_combine`.
