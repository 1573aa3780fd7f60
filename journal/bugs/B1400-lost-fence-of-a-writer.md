# B1400: a recovery or a restore loses a writer's fence

- **Found by:** reading, when the fencing token was designed. The manual said to send the fence again.
- **Symptom:** An import of a lower epoch overwrote later writes after a recovery. A restore of only records omitted the backup's epochs, and a restore of jobs could lower those of shard 0.
- **Cause:** An import opens on a shard with its first row for that shard, which can be after a recovery has lost the higher epoch there. An import that was already open failed as it should. The epochs were ordinary keys of the catalog.
- **Fix:** An import with a token reads the incarnation before its fence, and fails if it opens on a shard that a later recovery has restarted. Every restore raises the epochs to those of its backup, and none lowers or deletes one.
- **What remains:** If no shard and no backup has an epoch, the cluster cannot know it, and accepts a new import of a lower one.
- **Other callers of the rule:** An import without a token has no fence to lose.
- **Cost:** One more request to shard 0 for each import with a token.
- **Test:** `import_of_a_lower_epoch_does_not_open_on_a_shard_that_has_lost_the_fence` and `repeat_of_a_finished_import_stores_nothing_after_any_restore`.
