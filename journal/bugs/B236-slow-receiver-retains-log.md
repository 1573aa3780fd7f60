# B236: A snapshot's receiver that got no chunk made its source's log grow without a limit

- **Found by:** the independent check of histories under network faults.
- **Symptom:** Behind an MTU black hole, or at 1 Mbit/s, a node needed snapshots. Its healthy source kept 1.5 GiB of log, where about 240 MiB was the limit.
- **Cause:** A source keeps the node's log from the snapshot on. Each repeated request renewed the transfer, and the limit on that log applied only
  while the receiver waited for its disk.
- **Fix:** After 10 s, a transfer ends once the log has grown by three checkpoint intervals plus twelve ([B291](B291-rebuild-restarts-under-load.md)) times the bytes that the receiver has got. A fixed
  limit would end every transfer of a large shard under load.
- **Test:** `receiver_that_is_far_slower_than_the_writes_does_not_retain_the_log_of_its_source`.
- **Cost:** A long transfer that is twelve times slower than its source's log starts again until the load falls, although it makes progress.
