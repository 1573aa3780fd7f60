# B67: two exports made an atomic commit too large to send

- **Found by:** the independent test of the operator's tools.
- **Symptom:** A shard stopped for good, with an entry of 77 MB in each log.
- **Cause:** A commit can have 16 MiB of writes, 32 MiB of history and 32 MiB of before-images, but nodes used the clients' frame limit of 64 MiB.
- **Fix:** Between nodes, the frame limit exceeds the limit of a log record, so whatever is stored can be sent. A smaller commit would not
  have helped a cluster that already has such an entry. The compiler checks the sum of the three limits against 128 MiB.
  The one place that proposes entries asserts that limit in tests and in the simulator's debug builds. In every build, a leader refuses an entry above 512 MiB, half of
  what the log holds: it resigns, which discards its uncommitted commands (`oversized_entry_is_refused_and_the_shard_serves_without_it`). A smaller one is sent,
  because every leader would build the entry of a stop again, so refusing it would stall the shard.
- **Test:** `peers_exchange_frames_above_the_limit_of_clients`, and `entry_above_the_frame_limit_of_clients_is_committed` on the
  directories of a cluster that the bug had stopped under 0.2.0. Both fail with the clients' limit between nodes. The other two tests in
  `formats/stopped_clusters.rs` do the same for B61 and B63, and fail without those fixes.
- **Cost:** A node buffers such an entry whole.
