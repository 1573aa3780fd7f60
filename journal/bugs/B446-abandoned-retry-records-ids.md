# B446: the refused repeat of an abandoned retry hid all failed results

- **Found by:** the independent test of upgrades and recoveries.
- **Symptom:** In the case of [B406](B406-retry-without-ids-hides-results.md), `job retry --retry-number 1` was repeated and
  refused. `job results` then wrote 0 of 10,000 results.
- **Cause:** The catalog recorded the ids before the homes refused their launches, and the recorded ids of an abandoned retry
  count as possibly run.
- **Fix:** The catalog records no ids for an abandoned retry.
- **Test:** `repeat_of_an_abandoned_retry_without_ids_hides_no_result`.
- **Cost:** None. Ids that arrive during the recovery, before its last step, are still recorded, and their programs count as
  unknown.
