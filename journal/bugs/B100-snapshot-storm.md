# B100: followers copied snapshots for ever

- **Found by:** the simulator, in seeds 41937 and 93715 (K22).
- **Symptom:** Replicas copied snapshots for minutes, and the clients did not finish.
- **Cause:** Seed 93715 passed with the fixes of B96 and B99, but 41937 did not. There, a leader deleted entries that a live
  follower lacked only because it waited for a checkpoint. The snapshot filled its memtables again, so its other shards fell
  behind.
- **Fix:** A leader keeps the entries that a live follower lacks, up to one checkpoint interval of log.
- **Test:** `scripted/snapshots.rs` has the settings of both seeds as scenarios, with unchanged timeouts. Each fails without the fix.
- **Cost:** Up to 1 GiB of log instead of 256 MiB while a live follower lags.
