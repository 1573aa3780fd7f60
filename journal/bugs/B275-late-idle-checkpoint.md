# B275: One small write postponed an idle node's checkpoint

- **Found by:** `idle_nodes_store_their_deletions_however_little_log_those_take`, which began to fail after unrelated changes.
- **Symptom:** One node stored its deletions after 50 s instead of 30.
- **Cause:** The idle timer restarts at each 64 KiB of log. The end of a burst counted toward the next 64 KiB, so one later program could restart it.
- **Fix:** The growth of the first 2 s does not count.
- **Test:** The same one, unchanged.
- **Cost:** A node may count as idle after 28 s.
