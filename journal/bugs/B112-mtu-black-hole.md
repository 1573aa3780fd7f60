# B112: a node that received no large packets kept its shards

- **Found by:** the independent test of membership changes and network faults.
- **Symptom:** A job hung, while a complete cut cost 4 s.
- **Cause:** The acknowledgements of its followers are small, so the node heard a quorum.
- **Fix:** Such a node is behind in the shards that it follows. If that holds for most of them for 10 s, it hands its shards over
  and gets none back until it has caught up. It still campaigns for a shard without a leader.
- **Remainder:** That missed a node whose followed shards mostly have small entries. A rule for a single shard would still miss one that gets
  only large states. So every 5 s a node has a live peer return 9 KiB (`node/mtu_check.rs`). Without an answer it asks the next peer each
  second, and after ten failures it hands its shards over, until a probe returns. This covers both directions.
- **Tests:** `node_that_receives_no_large_messages_leads_nothing_until_it_does`,
  `node_that_receives_no_large_messages_is_replaced_although_most_shards_have_small_entries`.
- **Cost:** Leaders are unbalanced meanwhile. Each node sends about 4 KB more per second.
