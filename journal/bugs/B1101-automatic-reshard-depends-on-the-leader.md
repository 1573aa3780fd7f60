# B1101: An automatic reshard depends on the leader, and starts at a bad time

- **Found by:** reading, before resharding was released.
- **Symptom:** `--no-auto-reshard` had an effect only while its node led the metadata shard. Otherwise a reshard began 3 s after any join to a cluster with few shards: also after the replacement of one node, during an outage or an upgrade, and without the disk space.
- **Cause:** The leader decided from its own settings and the map alone.
- **Fix:** It asks all nodes ([the options](../decisions/resharding.md#when-a-reshard-starts)).
- **Test:** `lockstep_tests/reshards.rs` has one for each condition.
