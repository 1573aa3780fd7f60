# B106: `node remove` did not end during an outage

- **Found by:** the independent test of membership changes and network faults.
- **Symptom:** After a host with four nodes had failed, the removed node kept 6 of its 12 replicas.
- **Cause:** In an outage no node is marked dead, so the planner chose silent nodes as targets. A move off a live node also waited
  for a silent voter without a limit.
- **Fix:** Those nodes get no new replicas, and moves to them are planned again. A move waits for a silent voter only for the
  rebuild timeout. The rules of a configuration change are the same.
- **Test:** `a_node_is_removed_during_an_outage_of_many`.
- **Cost:** None.
