# B273: a run that was dropped within an `except` block executed only once

- **Found by:** the independent test of clients and connectors.
- **Symptom:** A script succeeded twice and added 1 cent.
- **Cause:** The finalizer took an exception that was being handled for a crash, and kept the run resumable.
- **Fix:** Only an uncaught exception counts, so the repeat is refused.
- **Test:** A case of `test_call_after_reading_all_results_without_the_end_is_refused`.
