# B120: catching up took memory without a limit

- **Found by:** the independent test of storage.
- **Symptom:** A node that had missed 5.8 GB of compressible writes took 3 GiB, again at each start.
- **Cause:** Every limit on catching up counted compressed bytes, and all committed entries were then applied in one loop.
- **Fix:** A follower stops applying when its memtables are full. Until its backlog is gone it takes no appends and does not
  campaign. A replay keeps only the last write of each record once its memtables are full, as a leader does, and stops applying at
  twice that size.
- **Remainder:** After 3.8 GB of missed writes the peak was 523 MiB instead of about 1,900, still above the budget of 512. Stopping a
  backlog a third earlier did not lower it (536 MiB). Each shard's unsorted writes were in one buffer that doubled, and only its
  length was counted. They are now in chunks of 256 KiB.
- **Result:** 331 and 351 MiB in two runs of the same case with a debug build, against 524 without the chunks.
- **Test:** `follower_applies_compressible_writes_within_its_budget`, `replay_applies_compressible_writes_within_the_budget`,
  `deferred_writes_have_little_spare_capacity_and_the_last_one_counts`.
- **Cost:** Catching up runs at the speed of checkpoints, and each of them logs the backlog again.
