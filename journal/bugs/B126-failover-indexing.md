# B126: a failover indexed millions of small records

- **Found by:** the independent test of storage.
- **Symptom:** After 4.8 million small records, a new leader took 715 MiB and answered after 6 s.
- **Cause:** A follower counted its unsorted writes by their encoded size, so it held about 8 times as many as a leader.
- **Fix:** It counts the memory that they take once indexed.
- **Test:** `follower_counts_small_records_as_its_election_would_index_them`.
- **Cost:** Followers write checkpoints as often as leaders, and decode the writes of a stop to count them.
