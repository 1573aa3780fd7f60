# B312: Concurrent large entries on slow links cause elections

- **Found by:** the independent test of the fixes to peer links. It is the remainder of [B254](bug-elections-on-slow-links.md), and is open.
- **Symptom:** With all links at 10 Mbit/s, four stops of 10 MB ended 6 to 14 leaderships (five runs; 16 in 0.2.0). At 50 Mbit/s, twelve stops of 15 MB ended six,
  and at 100 Mbit/s none. The jobs complete. A single stop of 15 MB at 10 Mbit/s has also caused elections, in a minority of runs.
- **Cause (read, not traced):** Answers to MTU probes wait behind the answering node's own entries, so its peers hand their shards over. Only a frame of 2 MiB
  restarts the 10 s after which a node that is behind does the same. The votes then wait behind entries too.
- **Fix:** None has been attempted. Probes and votes would need a connection without entries.
- **Test:** `leaders_stay_while_all_nodes_send_long_messages` is expected to fail.
