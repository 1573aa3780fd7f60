# B398: a hot shard on equal links makes healthy leaders resign

- **Found by:** the independent test of the fixes to slow links.
- **Symptom:** On links of 20 Mbit/s, 17 to 78 leaderships ended in a job of 110 s. The job took no longer than before.
- **Cause:** [The fix of B327](B327-slow-sender-stalls-its-shards.md) takes late commits for a slow link. A shard's own
  entries cause them too, and no peer is behind in other shards.
- **Fix:** An attempt failed: a node reported its lag throughout its backoff, so that its successor would stay. Two nodes
  still resigned, and 39 leaderships ended. Telling the two cases apart needs the throughput of each link, which no node
  measures. The fix of B327 stays, because that bug stalled shards.
- **Test:** `leader_stays_while_its_own_load_fills_a_link_as_fast_as_the_others` failed until the fix below.

## Why the fix of B327 is not undone for hot shards

A leader whose hot shard fills its link of 20 Mbit/s observes the same whether the other links have that rate or a higher one. So a rule that
keeps it in the first case also keeps it in the second. The same job, three runs each, in release builds:

| Links at 20 Mbit/s | 0.2.0 | With the fix of B327 |
|---|---|---|
| All | 105 to 111 s; 0 to 13 leaderships end | 107 to 110 s; 25 to 61 end |
| Only that from the hot shard's leader | 105, 106 and 5 s | 23 to 26 s |

The resignations cost no time in the first case, and save 80 s in two of three runs of the second. In the one log that was read, most ended leaderships
belonged to one other shard, which the resigned node lost and won again every 2.4 s during its backoff.

## Closed by the rate of commits

Each node now remembers the highest rate at which it has committed bytes, and [tells its peers](../decisions/slow-nodes.md). Late commits count as a slow link only at half of the highest such rate or less.
On equal links no node has ever been faster, so the leader stays. The second row of the table is still repaired if an import or a launch has shown a faster link, and
otherwise it is a limit that the manual states.

The first version compared the finished commits of 2 s, and failed the test: on a very slow link, one append takes longer than that, and the rate was 0. The rate now includes one append per shard
that may have almost arrived. This was not repeated on throttled real links.
