# B270: Beside one cut link, a drain with only one possible destination never ended

- **Found by:** the independent check of histories under network faults.
- **Symptom:** Four nodes had one cut link. After 15 rebuild timeouts, the drained node still had 4 replicas.
- **Cause:** The leader could not reach the destination. The fix of B202 chooses another destination, but there was none.
- **Fix:** A leader that has not heard a move's destination for the rebuild timeout hands the shard to the next voter, unless that destination is marked
  dead. Leadership does not return to the preferred replica while the shard has a live learner (`raft/election.rs`).
- **Test:** `drain_ends_although_the_leader_cannot_reach_the_only_destination`.
- **Cost:** After a failover during a move, the leaders stay unbalanced until the learner is promoted. The moved shard spans the cut link, and is reported as degraded.
