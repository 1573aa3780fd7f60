# B424: a restored trace names the shards of the new cluster (open)

- **Found by:** the independent test of upgrades and restores.
- **Symptom:** After a restore from 6 shards into 2, `program trace` paired each stop's epoch and node with another shard.
- **Cause:** A trace stores no shard for a stop. The client computes it from the partition and the current map.
- **Fix:** Not attempted. Each result would have to store its cluster's shard count, which no released backup has per result.
- **Test:** `trace_keeps_its_shards_after_a_restore_into_another_shard_count` is expected to fail.
