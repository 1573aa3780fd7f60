# B111: uploads used up the readers of the store

- **Found by:** the independent test of storage.
- **Symptom:** With 900 shards and frequent checkpoints, a healthy node exited with `MDB_READERS_FULL` during a rebuild.
- **Cause:** Each upload kept its view of the store for 10 s after its last chunk.
- **Fix:** The receiver reports the last chunk at once, and the source then keeps only the index. So a receiver holds at most
  three views.
- **Test:** `source_keeps_the_log_but_not_the_store_until_the_snapshot_is_durable`.
- **Cost:** None.
