# B103: `ok-to-stop` ignored a cut link

- **Found by:** the independent test of membership changes and network faults.
- **Symptom:** It approved a stop after which 5 of 21 shards stalled.
- **Cause:** It checked each remaining replica, but not their link. It also used the map of the first seed.
- **Fix:** It reads `unreachable_peers`, and uses the latest map of any member.
- **Test:** `ok_to_stop_refuses_if_the_other_replicas_cannot_reach_each_other`.
- **Cost:** It queries all nodes, as `cluster status` does.
