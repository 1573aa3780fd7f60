# B1119: Each backup uploads the same job files again

- **Found by:** reading, before resharding was released.
- **Symptom:** After a cancelled and a completed reshard, each backup to a URL uploaded all results and history of the new shards.
- **Cause:** It looked up the earlier files of a shard by its id, in a list without the ids that the cancelled plan had left unused.
- **Fix:** It uses the index of the shard in the cut.
- **Test:** `backup_is_incremental_after_a_cancelled_reshard_has_left_shard_ids_unused` in `crates/meshvm/tests/operations/resharding_clients.rs`.
