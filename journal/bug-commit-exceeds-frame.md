# B67: two exports made an atomic commit too large to send

- **Found by:** the independent test of the operator's tools.
- **Symptom:** A shard stopped for good, with an entry of 77 MB in each log.
- **Cause:** A commit can have 16 MiB of writes, 32 MiB of history and 32 MiB of before-images, but nodes used the clients' frame limit of 64 MiB.
- **Fix:** Between nodes, the frame limit exceeds the limit of a log record, so whatever is stored can be sent. A smaller commit would not
  have helped a cluster that already has such an entry. The compiler checks the sum of the three limits against 128 MiB.
  The one place that proposes entries logs an error above that; refusing there would stop the shard.
- **Test:** `peers_exchange_frames_above_the_limit_of_clients`.
- **Cost:** A node buffers such an entry whole.
