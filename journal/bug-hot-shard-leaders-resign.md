# B398: a hot shard on equal links makes healthy leaders resign (open)

- **Found by:** the independent test of the fixes to slow links.
- **Symptom:** On links of 20 Mbit/s, 17 to 78 leaderships ended in a job of 110 s. The job took no longer than before.
- **Cause:** [The fix of B327](bug-slow-sender-stalls-its-shards.md) takes late commits for a slow link. A shard's own
  entries cause them too, and no peer is behind in other shards.
- **Fix:** An attempt failed: a node reported its lag throughout its backoff, so that its successor would stay. Two nodes
  still resigned, and 39 leaderships ended. Telling the two cases apart needs the throughput of each link, which no node
  measures. The fix of B327 stays, because that bug stalled shards.
- **Test:** `leader_stays_while_its_own_load_fills_a_link_as_fast_as_the_others` is expected to fail.
