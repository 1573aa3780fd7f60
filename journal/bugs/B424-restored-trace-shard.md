# B424: a restored trace names the shards of the new cluster

- **Found by:** the independent test of upgrades and restores.
- **Symptom:** After a restore from 6 shards into 2, `program trace` paired each stop's epoch and node with another shard.
- **Cause:** A trace stores no shard for a stop. The client computes it from the partition and the current map.
- **Failed attempt:** The backup stored each stop's shard in the trace, as a stop on a cache does. That passed the expected
  failure. But it doubles the size of a trace, which then loses its middle: a restore into the same shard count kept 76 of 151
  stops, and it keeps all without the change. A fix needs the source's shard count with each result, which no released backup has.
- **Fix:** A backup records its shard count. If that differs or is missing, the restore puts a marker of 8 bytes at the beginning of each
  trace, and the stops of a marked trace have the shard `null`. Later backups keep the marker.
- **Limit:** A trace that an earlier release has restored has no marker.
- **Test:** `restored_trace_names_its_shards_only_while_the_shard_count_is_the_same`.
