# B1045: The snapshots of restored feeds take all cuts

- **Found by:** a restore of a backup that has 31 feeds with `--snapshot`.
- **Symptom:** The restore of 370 records took 10 s instead of 0.4 s, and warned that 16 exports or backups were in progress.
- **Cause:** The client opened a cut for each starting feed before it gave any of them to the shards. The 17th cut waited for the first 16, which no shard
  was copying yet. Only the periodic check of the metadata shard's leader ended that, and no export or backup could begin meanwhile.
- **Fix:** A feed gets its cut only while fewer than four others are copying theirs.
- **Rejected:** Installing the table after each cut. Large snapshots would still hold all 16 cuts until they are copied.
- **Test:** `test_restore_of_many_snapshots_stays_below_the_limit_on_open_cuts`.
