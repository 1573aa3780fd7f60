# B291: Under steady writes, a throttled rebuild does not end

- **Found by:** the independent test of the fixes of replication, as a regression of [B236](B236-slow-receiver-retains-log.md).
- **Symptom:** At `--rebuild-rate 3MiB` and imports of 8 MB/s, a wiped node had rebuilt no data shard after 120 s. It used to take 34 s.
- **Cause:** A transfer ended once the source's log had grown by four times its bytes. But three downloads share the rate, so all three expired
  from 4/3 times the rate on, and began again together.
- **Fix:** The factor is four for each of the three. One download at a time after an expiry was rejected: a single busy source could then block all other shards.
- **Test:** `rebuild_ends_under_writes_of_three_times_its_rate`.
- **Cost:** A source can keep twelve times the size of a shard as log, instead of four times.
- **Above four times the rate**, a long transfer still started again for ever. A snapshot needs the log of its whole transfer, so the limit on the rate or that on the log must yield.
  Without the second, B236 returns. So after one expiry, the source tells the receiver to skip its wait whenever the log is ahead (`SnapshotMessage::Resume`).
  Doing that in the first transfer failed the test of B236: a short burst of writes then kept its log. The test is `rebuild_ends_under_writes_of_eight_times_its_rate`.
- **Cost of that:** One transfer is wasted. The repeat exceeds `--rebuild-rate`, up to a twelfth of its source's log rate. The throttle counts the excess, so later copies wait for it.
