# B253: Large entries on a slow link caused elections

- **Found by:** an independent test of network faults, as a lead.
- **Symptom:** Three nodes at 40 Mbit/s ran eight programs with inputs of 7 MB under `--placement move`. That took 44 s, and 24 leaderships ended.
- **Cause:** Heartbeats share a connection with entries. An entry took over 2 s, which is as long as keepalives may replace heartbeats.
- **Fix:** Each 256 KiB of an incomplete frame counts as a heartbeat of its sender, as a full append of small entries does. Any byte would not do: a leader
  whose link only trickles must be replaced. The same job then took 32 s, and no leadership ended (one run each, debug builds).
- **Tests:** `leader_stays_while_its_heartbeats_wait_behind_a_long_message`, `parts_of_a_long_frame_are_reported_only_on_the_lane_of_the_heartbeats`.
- **Cost:** A leader on a slow link keeps its shards, and their small entries wait behind the large one.
