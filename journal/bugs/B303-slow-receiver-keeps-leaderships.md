# B303: A node with a slow inbound link kept its leaderships

- **Found by:** the independent test of the fixes to peer links.
- **Symptom:** With one of three nodes receiving at 1 to 10 Mbit/s, 300 programs with states of 50 or 160 KB had not ended after 60 s. In 0.2.0 they took 6 to 9 s.
- **Cause:** Acknowledgements waited for 12 s and more behind the entries of the shards that the node followed. Those entries counted as contact with a quorum.
  The node detected its lag after 10 s, but a handover must drain within 500 ms, which needs the acknowledgements. Before, it resigned only at a gap in the
  messages: in the one run that was traced, after a reset of the connection.
- **Failed attempts:** Leaving parts of frames and late keepalives out of the quorum check repaired one of four runs. With the fixes of
  [B253 and B254](B253-B254-elections-on-slow-links.md) switched off, the job still stalled at 10 Mbit/s.
- **Fix:** A node that has been behind in most shards for the last 10 s resigns where the acknowledgements of uncommitted entries take over 2 s, if followers
  that report no lag form a quorum. The job takes 14 to 23 s (six runs, debug build). A failed MTU check does not count: with every lasting lag as the condition,
  about twice as many leaderships ended under [B312](B312-concurrent-large-entries.md).
- **Test:** `lagging_leader_resigns_if_its_acknowledgements_wait_behind_a_backlog`.
- **Cost:** The node's shards stall for about 12 s first. At 30 and 50 Mbit/s it may keep leaderships, and the job then takes over 45 s, as it did before B253's fix.

## The remainder at 30 and 50 Mbit/s

- **Cause (inferred from the effect of the fix):** The node's acknowledgements arrived behind the entries of other shards. That throttled the job so that the node was never behind for 2 s.
- **Fix:** A peer whose acknowledgements take over 200 ms gets its own on a connection without entries (`Lane::Bypass`). The node then falls behind, and hands over
  all four shards. At 30 Mbit/s the job takes 37 s, where it had not ended after 60 s; at 10 Mbit/s it took 39 s (one run each, debug build, loaded machine).
- **Test:** `leader_commits_while_the_entries_of_other_shards_wait_on_its_inbound_link`.
- **Open:** The handover still takes 12 s or more. `node_with_a_slow_inbound_link_leads_nothing_after_seven_seconds` is expected to fail.
- **Failed attempt:** A lag of 3 s instead of 10 s passes that test, but `leaders_stay_while_all_logs_are_equally_slow` and two tests of the handover then fail.

## Closed by the health estimate

A node now [compares its lag with that of its peers](../decisions/slow-nodes.md), which include their sync times, so equally slow logs no longer need a long wait
to be told apart. It hands over after about 5 s. `node_with_a_slow_inbound_link_leads_nothing_after_seven_seconds` passes. This was not repeated on throttled real links.
