# B1312: After a wrong clock at `cluster init`, an old directory stops the current nodes

- **Found by:** independent testers, with libfaketime on three node processes.
- **Symptom:** A cluster was founded again while a clock was a day behind. At a later full restart, one node had its old directory. The two current nodes exited, with advice to empty their directories.
- **Cause:** A founding's id begins with the time of day, and the starting node with the lower id stopped. If the other cluster had had a recovery, it set its files aside.
- **Fix:** A node stops if most nodes of its shards refuse it, or if a peer that refuses it has a leader and it has none. The order of the ids can only prevent that it sets its files aside. The error gives both dates, and calls neither cluster the earlier one.
- **Other callers of the same rule:** Two conflicting lineages of recoveries are ordered by clocks too ([B155](B155-reused-incarnation.md)), and a running node took the later one from any message. It now does so only from a node that
  sends Raft messages, as the survivor of a repeated recovery does, or from most nodes of its shards. [The decision](../decisions/time-of-day.md) lists all uses of the time of day.
- **Cost:** An old directory beside one running peer without a leader waits instead of exiting. If most nodes start on old directories, the current ones exit, and keep their files.
- **Tests:** `directory_of_another_founding_stops_only_its_own_node_whatever_the_clocks_were`, `directory_of_a_lost_recovery_does_not_replace_the_lineage_whatever_the_clocks_were`.
