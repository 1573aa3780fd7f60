# B1491: A full node that was down during `job delete` stays full (open)

- **Found by:** an independent tester, with three full disks of 256 MiB. One node was down during the deletion and a few later jobs.
- **Symptom:** The node kept 200 MiB of the deleted job and had 44 MiB free. Its shards stayed at "copying a snapshot", and its shortage refused all launches on them. No data is lost.
- **Cause:** The leaders have discarded the log of the deletion, so only snapshots can free the node's replicas. `must_await_disk` and `Download::reserve_space` require 3/4 of the reserve to be free, whatever the snapshot replaces.
- **Fix:** None yet. These options were compared by reasoning, and none was built:

  | Option | What stands in its way |
  |---|---|
  | A lower threshold for all snapshots | A copy that adds data would take the space of stops, merges and cancellations, and hold it while it waits. |
  | One snapshot at a time at the threshold of deletions, if it is smaller than the replica that it replaces | This is the most promising one. But the first chunk has only the sizes of the record files, and a job's space is in the other keys. Their size needs a new message of cluster version 5, and the checkpoint that drops the old table must fit too. |
  | A stale replica purges the jobs that the catalog has deleted | It would change a replica outside its log, and that replica can still vote and lead. |
  | The node discards a replica before it copies it | It gives up a copy of confirmed data before it has another, and must not vote in between. |
  | Leaders keep the log for a dead node | They have no room for it, and the node may never return. |

- **Other callers of the same rule:** every deletion that a full node misses, such as that of records or of a feed.
- **Workaround:** Add space to the node's disk until 3/4 of the reserve and a snapshot fit.
- **Test:** `full_node_that_missed_a_deletion_frees_its_space` is expected to fail. `node_with_space_that_missed_a_deletion_frees_it_by_a_snapshot` is its control.
