# B120: catching up took memory without a limit

- **Found by:** the independent test of storage.
- **Symptom:** A node that had missed 5.8 GB of compressible writes took 3 GiB, again at each start.
- **Cause:** Every limit on catching up counted compressed bytes, and all committed entries were then applied in one loop.
- **Fix:** A follower stops applying when its memtables are full. Until its backlog is gone it takes no appends and does not
  campaign. A replay keeps only the last write of each record once its memtables are full, as a leader does, and stops applying at
  twice that size.
- **Result:** After 3.8 GB of missed writes the peak is 523 MiB instead of about 1,900, which is still just above the budget of 512.
  Stopping a backlog a third earlier did not lower it (536 MiB). No test shows that excess: the peak memory of a process is not deterministic.
- **Test:** `follower_applies_compressible_writes_within_its_budget`, `replay_applies_compressible_writes_within_the_budget`.
- **Cost:** Catching up runs at the speed of checkpoints, and each of them logs the backlog again.
