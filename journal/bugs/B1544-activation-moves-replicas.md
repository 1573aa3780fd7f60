# B1544: The activation of a version moves the replicas of a new cluster

- **Found by:** two scripts of independent testers, which require the first placement, before version 5 was released.
- **Symptom:** Six nodes with three data shards moved replicas right after `cluster init`, so that two shards had the same three nodes.
- **Cause:** The planner leaves the first placement alone while only tokens have changed the map. `cluster init` now also activates version 5, which counted as another change.
- **Fix:** An activation counts like a change of the tokens.
- **Other callers of the same rule:** A node with a map after version 0 also polls a peer for later maps. Every new cluster now does that, as each one with a token did.
- **Test:** `activation_in_a_new_cluster_moves_no_replica`.
