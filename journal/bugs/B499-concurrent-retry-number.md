# B499: of two concurrent `job retry --retry-number 1`, one was refused

- **Symptom:** Nothing ran twice, but the manual calls that request safe to repeat.
- **Cause:** Both planned a new retry, and the catalog accepts only the first claim.
- **Fix:** A refused request whose numbered retry exists by then is planned again, as its repeat. A fixed name for the retry was
  rejected, because the two may have selected different programs.
- **Test:** `concurrent_retries_with_one_number_both_succeed_and_run_each_program_once`.
