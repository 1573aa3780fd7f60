# B117: `/readyz` was 200 on a node that was far behind

- **Found by:** the independent test of access and monitoring.
- **Symptom:** A resumed node was ready with 9 of 270 entries applied.
- **Cause:** Only a restart made a replica count as not caught up.
- **Fix:** A replica is behind if it takes over 2 s to apply what a heartbeat has reported. After such a gap, the heartbeats of
  the first second do not count, because they may be old. A limit in entries was rejected, because the normal lag depends on the
  load.
- **Test:** `resumed_follower_is_not_current_while_it_reads_old_heartbeats`.
- **Cost:** After over 2 s without a leader, a shard is reported as degraded for another second or two.
