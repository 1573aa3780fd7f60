# B285: the map that a node had stored at its join stalled a later cluster

- **Found by:** the independent test of the fixes of replication.
- **Symptom:** A joined node of a lost cluster set its files aside and spread its map, and shard 0 of the new cluster
  stalled.
- **Cause:** `node.json` outlasts a quarantine, but the founding id of B206 was only in the log.
- **Fix:** Each committed map names its founding, which binds a node that starts with it. The node exits.
- **Test:** `map_from_the_join_of_a_lost_cluster_does_not_spread`.
- **Cost:** After a recovery of all disks, a node that had joined the lost cluster needs an empty directory.
