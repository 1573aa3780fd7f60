# B184: one cut link marked live nodes dead again and again

- **Found by:** the independent test of membership changes and network faults.
- **Symptom:** 133 replicas moved in three minutes.
- **Cause:** The report of one leader sufficed. The node then saw the map and reported itself alive.
- **Fix:** The metadata shard asks a node that is reported as silent, by a detour if necessary, and ignores the reports while it
  answers.
- **Test:** `a_lasting_cut_between_two_replicas_marks_no_node_dead`. Lasting cuts are among the outages of the random seeds again.
- **Cost:** The shards on that link stay degraded until it is repaired, or one of its nodes is drained.
