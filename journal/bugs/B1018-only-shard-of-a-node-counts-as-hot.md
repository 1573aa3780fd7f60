# B1018: The only shard of a node counts as hot under an even load

- **Found by:** reading the sampler.
- **Symptom:** In a cluster that has grown until a node has one data replica, 2,000 stops per second change the map, and can move the leader of the metadata shard.
- **Cause:** The median of no other shards was 0.
- **Fix:** Such a shard is not hot. Its node has no other data shard to hand over.
- **Test:** `only_shard_of_a_node_is_not_hot`.
