# B112: a node that received no large packets kept its shards

- **Found by:** the independent test of membership changes and network faults.
- **Symptom:** A job hung, while a complete cut cost 4 s.
- **Cause:** The acknowledgements of its followers are small, so the node heard a quorum.
- **Fix:** Such a node is behind in the shards that it follows. If that holds for most of them for 10 s, it hands its shards over
  and gets none back until it has caught up. It still campaigns for a shard without a leader.
- **Open:** The node is not detected if most of the shards that it follows have only small entries. The expected failure is
  `node_that_receives_no_large_messages_is_replaced_although_most_shards_have_small_entries`.
- **Test:** `node_that_receives_no_large_messages_leads_nothing_until_it_does`.
- **Cost:** Leaders are unbalanced meanwhile.
