# B259: imports that waited for one long stop starved outdated stops on other partitions

- **Found by:** the independent test of histories under load.
- **Symptom:** While two imports waited for a protected long stop, an outdated stop of 0.3 s on another partition of the shard had no result after 40 s.
- **Cause:** Waiting batches go before the next protected run, and that rule covered the whole shard.
- **Fix:** It covers the partitions that those batches write.
- **Test:** `waiting_import_does_not_delay_an_outdated_stop_of_another_partition`.
- **Cost:** One pass over the waiting batches for each outdated stop that could start.
