# B1336: `job delete` on full disks ends every node, and again at each start

- **Found by:** an independent tester, with two jobs that wrote at the same time to disks of 320 MiB.
- **Symptom:** The deletion of the job with the small writes made one checkpoint add over 60 MiB to `data.mdb`. All nodes exited, and repeated that checkpoint at each start.
- **Cause:** LMDB copies a page for each changed key without a changed neighbour. The estimate counted a few hundred bytes for such a key, and no checkpoint was compared with the free space.
- **Fix:** A checkpoint begins only if a bound on its pages fits, and partial checkpoints store scattered keys in steps ([the decision](../decisions/space-admission.md)). A start cuts off the pages of a failed transaction.
- **Other callers of the same rule:** all writers of the store, since the bound is taken from the memtables: the deletion of feeds (B1337), of links, inputs and before-images, and launches whose ids lie between stored ones.
- **Cost:** With less free space than about four times the LMDB file, each checkpoint visits its keys once more on the core's thread. A deletion on a full disk takes many small transactions.
- **Test:** `job_and_feed_with_scattered_history_are_deleted_on_full_disks`, `nearly_full_node_starts_serves_and_deletes`, `restart_after_a_partial_checkpoint_loses_and_revives_no_key`, `start_frees_the_pages_of_a_failed_transaction`.
