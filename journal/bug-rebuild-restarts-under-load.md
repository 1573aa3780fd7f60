# B291: Under steady writes, a throttled rebuild does not end

- **Found by:** the independent test of the fixes of replication, as a regression of [B236](bug-slow-receiver-retains-log.md).
- **Symptom:** At `--rebuild-rate 3MiB` and imports of 8 MB/s, a wiped node had rebuilt no data shard after 120 s. It used to take 34 s.
- **Cause:** A transfer ended once the source's log had grown by four times its bytes. But three downloads share the rate, so all three expired
  from 4/3 times the rate on, and began again together.
- **Fix:** The factor is four for each of the three. One download at a time after an expiry was rejected: a single busy source could then block all other shards.
- **Test:** `rebuild_ends_under_writes_of_three_times_its_rate`.
- **Cost:** A source can keep twelve times the size of a shard as log, instead of four times.
- **Open:** Above four times the rate, a long transfer still starts again (`rebuild_ends_under_writes_of_eight_times_its_rate`). A snapshot needs the log of its
  whole transfer, so a limit on the rate and one on the log together exclude some load. Without the second, B236 returns and fills a healthy node's disk.
