# B253, B254: Large entries on a slow link caused elections

- **Found by:** an independent test of network faults, as a lead.
- **Symptom:** Three nodes at 40 Mbit/s ran eight programs with inputs of 7 MB under `--placement move`. That took 44 s, and 24 leaderships ended.
- **Cause:** Heartbeats share a connection with entries. An entry took over 2 s, which is as long as keepalives may replace heartbeats.
- **Fix:** Each 256 KiB of an incomplete frame counts as a heartbeat of its sender, as a full append of small entries does. Any byte would not do: a leader
  whose link only trickles must be replaced. The same job then took 32 s, and no leadership ended (one run each, debug builds).
- **Tests:** `leader_stays_while_its_heartbeats_wait_behind_a_long_message`, `parts_of_a_long_frame_are_reported_only_on_the_lane_of_the_heartbeats`.
- **Cost:** A leader on a slow link keeps its shards, and their small entries wait behind the large one.

## B254: One stop with large writes

- **Found by:** the independent test of the core under faults.
- **Symptom:** At 50 Mbit/s, a stop that wrote 15 MB caused 23 to 29 elections. With the fix above there were none at 50, 100 and 200 Mbit/s, but 16 at 10 Mbit/s.
- **Cause:** Keepalives ended 2 s after the last written heartbeat. MTU probes waited behind the entry, so the leader took its large packets for lost and handed
  its shards over. A follower that was behind for 10 s handed over its own.
- **Fix:** Keepalives continue while a consensus write is blocked. The receiver of a long frame answers the probes behind it. A frame of over 2 MiB restarts
  the 10 s. There was then no election at 10 Mbit/s.
- **Tests:** `keepalives_are_due_while_a_consensus_write_is_blocked`, `leader_stays_while_its_mtu_probes_wait_behind_a_long_message`,
  `receiver_of_a_long_message_keeps_its_leaderships`.
- **Cost:** While large entries flow, a node whose link alone is slow keeps its leaderships, down to about 1 Mbit/s per connection.
