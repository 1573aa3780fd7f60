# B96: a rebuild over a slow link never ended

- **Found by:** the independent test of membership changes and network faults, and that of storage.
- **Symptom:** At 100 Mbit/s with records of 4 MB, a node received 898 MB for 150 MB of data, and installed no shard.
- **Cause:** The receiver repeated a request after 500 ms, the source answered each repeat with the whole chunk, and after 3 s the
  download began again.
- **Fix:** A request has a nonce. The source answers a repeat with a small `ChunkSent`, which follows the chunk on the direct
  connection. Only if that arrives first does the receiver ask again. A download ends only if the source refuses it or is silent
  for 10 s. Another leader takes it over after 3 s of silence, or 60 s without a chunk. A longer or growing timeout was rejected,
  because it fails on a slower link.
- **Second fix:** A source that sent heartbeats but received nothing then held its download for 60 s. It now reports that its upload
  has expired (`another_leader_replaces_a_source_that_stops_receiving`).
- **Test:** `slow_link_carries_each_chunk_once`, `only_a_lost_chunk_is_sent_again`.
- **Cost:** A lost chunk takes one more round trip. Snapshots use no relays.
