# B346: After a power cut during moves, every shard waits in the audit for ever

- **Found by:** the project's simulator (seed 52682 at b5b0b10).
- **Symptom:** All nodes were up and each shard had a leader, but none was confirmed.
- **Cause:** An audit asked the nodes that the map lists for a shard, and the voters that its leader names. One leader had joined its shard after the map's
  configuration, and a later plan had removed it from the target. So nobody asked it, and the map could not change before the audit had ended.
- **Fix:** Each replica's answer names its leader, which is then asked too. A configuration is at most one move ahead of the map, so a listed node follows that leader.
- **Test:** `leader_that_only_a_follower_names_is_asked`, which covers only the selection of nodes. The seed failed before the fix and passes with it. It was not shown on real processes.
- **Cost:** A few bytes per replica in an answer.
