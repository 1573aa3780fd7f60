# B700: Two disks go back silently although a node has heard from one of them

- **Symptom:** Found by review, and reproduced in lockstep. One replica of a shard is down. The other two commit an import and go back to their snapshots. A fourth node has heard
  from only one of them throughout. The shard served without the import.
- **Cause:** A node had watermarks only of the nodes that it heard directly. Evidence against one disk cannot stall a shard.
- **Fix:** Heartbeats relay the watermarks of the sender's other peers once per second, and rejoin messages return them ([watermarks](../decisions/watermarks.md#evidence-against-only-one-of-the-two-disks)).
- **Tests:** `peer_of_one_old_disk_exposes_both`, `rejoin_returns_the_watermarks_that_the_old_disk_has_relayed`.
