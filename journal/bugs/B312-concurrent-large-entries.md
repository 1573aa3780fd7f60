# B312: Concurrent large entries on slow links cause elections

- **Found by:** the independent test of the fixes to peer links. It is the remainder of [B254](B253-B254-elections-on-slow-links.md).
- **Symptom:** With all links at 10 Mbit/s, four stops of 10 MB ended 6 to 14 leaderships (five runs; 16 in 0.2.0). At 50 Mbit/s, twelve stops of 15 MB ended six,
  and at 100 Mbit/s none. The jobs complete. A single stop of 15 MB at 10 Mbit/s has also caused elections, in a minority of runs.
- **Cause (read, not traced):** Answers to MTU probes wait behind the answering node's own entries, so its peers hand their shards over. Only a frame of 2 MiB
  restarts the 10 s after which a node that is behind does the same. The votes then wait behind entries too.
- **Partial fix:** MTU probes take a connection without entries, and tell whether their sender is slow too. A node whose peer is hands nothing over.
  At 50 Mbit/s no leadership ends. At 10 Mbit/s, 0, 0 and 16 ended, against 11 and 14 before; the run with 16 had not ended after 100 s.
- **Remainder (from the logs' timing):** Followers replace a leader of which they get less than 256 KiB in 2 s. On a saturated link with packet loss, that also happens without a fault.
- **Failed attempts:** Votes on that connection too. Elections then succeeded at once, but the winners were replaced after 2 s: 7 and 41 leaderships ended with requests
  and responses there, and 21 to 34 with responses only.
- **Tests:** `leaders_stay_while_all_nodes_send_long_messages`, `leaders_stay_while_all_links_have_backlogs_of_small_entries`.
  `leader_stays_while_packet_loss_delays_one_part_of_a_long_message` failed until the fix below.
- **Fix:** For 10 s after a part of a long message, a follower whose leader is late sends it a health query on the bypass lane, and the answer counts as a heartbeat. Whether
  a congested leader should give way is then its own [comparison with its peers](../decisions/slow-nodes.md). A link that delivers no part at all gets no such grace. This was not
  repeated on throttled real links.
