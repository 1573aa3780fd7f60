# B571: a restored shard kept the history of a deleted job

- **Found by:** the simulator's restore into a second cluster, in 1 of its first 11 restores.
- **Symptom:** After all jobs were deleted, a shard still stored the keys that one of them had written.
- **Cause:** A purge keeps the keys of a job while the undo of an older job needs them. A restore distributes those blocks by the
  new cluster map, also to shards on which no job of the backup has written. Only the purge of a job that had written on a
  shard truncated its history.
- **Fix:** If no job has history on a shard, any purge deletes all of it.
- **Test:** The simulator's leak check in the restored cluster.
