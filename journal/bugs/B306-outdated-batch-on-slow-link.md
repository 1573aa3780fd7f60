# B306: over a slow link, an import beside writers of its keys stored no row

- **Found by:** the independent test of the fix to imports. A regression of B235.
- **Symptom:** 8.6 MB at 8 Mbit/s, beside 30 writes per second to those keys: 200 MB sent and no row stored after 200 s.
- **Cause:** An outdated batch was sent again whole, beside the retries of its successor. That took longer than the 3 s for which
  writers wait, so it was outdated again.
- **Fix:** The leader keeps the refused batch for 60 s, and the client sends `ConfirmBatch` with the new index. It is validated like
  the whole batch, so the rule of `LateBatchModel` is unchanged. The client pauses the successor meanwhile. After `BatchMissing`,
  as from a new leader, it sends the records again.
- **Measured:** 8.6 MB take 8.7 s. 32 MB take 12 s at 30 Mbit/s (45 MB sent), and 55 s at 8 Mbit/s (54 MB sent).
- **Test:** `confirmation_is_validated_and_needs_no_records_after_the_protection_has_ended`. For the client:
  `outdated_batch_is_confirmed_and_then_sent_again_if_it_is_missing` and
  `successor_of_an_outdated_batch_is_not_repeated_until_that_is_imported`.
- **Cost:** Up to 1/32 of a node's memory budget. A batch that does not fit, or whose confirmation gets `Busy` from a lock, a quota or
  a partial merge, is sent again whole. Wire format 3 has one more request and response.
