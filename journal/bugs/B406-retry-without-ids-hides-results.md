# B406: a retry that had recorded no ids hid all failed results after any recovery

- **Found by:** the independent test of retries after a recovery.
- **Symptom:** `job results` wrote 0 of 10,000 results, and nothing could be retried.
- **Cause:** The fix of B377 took missing ids for a loss, also with an intact catalog.
- **Fix:** Missing ids count as lost only if the catalog may have lost entries, or the retry has a launch.
- **Test:** `retry_that_recorded_no_ids_hides_no_result_while_the_catalog_is_intact`.
