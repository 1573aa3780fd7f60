# B97: the audit of 4,000 shards never ended

- **Found by:** the independent test of membership changes and network faults.
- **Symptom:** After a job of 80,000 programs and a power cut, three nodes had no serving shard for 421 s.
- **Cause:** One response had every pair of an audited shard and a witness, and the recipient scanned all pairs once per audited
  shard. Heartbeats were late, elections followed, and each one restarted the round.
- **Fix:** A response has at most 65,536 pairs, a cursor per node continues it, and the comparison is a binary search. The same
  data then recovered in 21 s with one election per shard (a debug build on a loaded machine). An election still restarts the
  round of its node.
- **Test:** `audit_of_many_shards_ends_with_bounded_work_per_message`.
- **Cost:** More round trips above about 440 shards per node.
