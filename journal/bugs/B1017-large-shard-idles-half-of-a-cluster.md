# B1017: One large partition leaves half of a small cluster almost without work

- **Found by:** the case of [B1016](B1016-replica-weight-outlasts-an-import.md), before its import.
- **Symptom:** Three of six nodes had 21 replicas each, and the others 4, to balance a few MiB. A partition of twice that size leaves them 1, so that three nodes run nearly all stops.
- **Cause:** The planner balanced bytes alone, but each replica also costs CPU time, and a node leads only its own replicas.
- **Fix:** To relieve the nodes of a large shard, a node takes replicas only until it has 1.25 times the mean count. Six nodes then have 9 and 16. From 15 nodes on, the three can still lose all others.
- **Rejected:** A limit on the weight. Two large shards could then stay on one node.
- **Test:** `large_shard_leaves_no_node_of_a_small_cluster_without_work`.
