# B259: imports that waited for one long stop starved outdated stops on other partitions

- **Found by:** the independent test of histories under load.
- **Symptom:** While two imports waited for a protected long stop, an outdated stop of 0.3 s on another partition of the shard had no result after 40 s.
- **Cause:** Waiting batches go before the next protected run, and that rule covered the whole shard.
- **Fix:** It covers the partitions that those batches write.
- **Second trigger:** The stop still starved if the batches spanned both partitions. Now a batch that arrived after the stop was outdated
  goes first only if none of its keys is protected. Earlier batches always do, so that alternating runs on two partitions do not starve
  them, and they time out after 4 s. The stop ends after 5.4 s.
- **Tests:** `waiting_import_does_not_delay_an_outdated_stop_of_another_partition` and
  `outdated_stop_precedes_later_batches_that_wait_for_another_partition`.
- **Cost:** One pass over the waiting batches for each outdated stop that could start.

The independent test of the first fix reported the batch that spans two partitions as B302.
