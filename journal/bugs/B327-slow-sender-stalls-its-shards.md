# B327: A node with a slow outbound link stalled its shards

- **Found by:** the independent check of histories under network faults. One form is a regression of [B303](B303-slow-receiver-keeps-leaderships.md).
- **Symptom:** With one node sending at 3 to 10 Mbit/s, a job of 4 s often had not ended after 60 s. After that node's resignation, shards had no leader for 22 to 36 s.
- **Cause:** A node's lag measured only what it receives. The heartbeat that announces a resignation waited behind the node's entries, whose parts counted as heartbeats.
- **Fix:** Commits of over 2 s in most led shards count as a lag, unless an entry has 1 MiB or a peer reports that it is slow too. After 10 s the node resigns, and
  takes no leadership back for 60 s. Resignations take a connection without entries. The job takes 19 and 25 s (one run each at 3 and 10 Mbit/s, debug build).
- **Test:** `leader_with_a_slow_outbound_link_is_replaced_and_does_not_return_at_once`.
- **Cost:** The shards are slow for about 12 s first, and again after each 60 s while the fault and the load last. One more connection per peer.
