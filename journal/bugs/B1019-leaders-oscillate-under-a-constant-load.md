# B1019: Leaders oscillate under a constant load

- **Found by:** a model of the sampler and the planner, with 4 to 24 nodes, random placements, and 10% to 45% of the shards busy. 341 of 20,000 cases never converged. It was not run on processes.
- **Symptom:** A leadership moves between two nodes for as long as the load lasts, as often as once per sample.
- **Cause:** A node compares a shard with its own other replicas, so the weight depends on the leader. Followers keep samples too, so a new leader changes the weight at once.
  A shard that was hot on one node moved to a node with busier shards, lost its weight there, and returned.
- **Fix:** A hot shard keeps its preferred leader. Under a constant load, the set of those then only grows. All 20,000 cases converge. The price is that two hot shards can stay on one node.
- **Rejected:** A delay after a change of the leader, which only lengthens the period. A cluster-wide median, which needs a periodic survey of all nodes.
- **Test:** `leaders_converge_although_weights_depend_on_the_node_that_measures_them`.
