# B1004: A merge takes the space that a checkpoint needs

- **Found by:** 40 programs that write without limit, on three nodes with disks of 300 MiB; in one of two runs.
- **Symptom:** One node exited in a checkpoint with "No space left on device". Its directory had the unfinished output of a merge.
- **Cause:** The core admits writes while the free space covers the pending bytes, but merges and compactions compared only the measured space with their limit, a quarter
  of the reserve. So both could count on the same bytes. That run also had B1003, so the merge's share in it is inferred.
- **Fix:** The driver publishes the pending bytes, and the store thread postpones merges and compactions while those need the free space.
- **Test:** `pending_checkpoint_claims_the_free_space` covers only that condition. The order of a merge and a checkpoint on a full file system has no test in CI.
- **Later:** A checkpoint now begins only if it fits, and ends a compaction that has no room to repeat its writes. A node whose write fails on a full disk deletes its ballast and restarts within its process ([the decision](../decisions/space-admission.md)). `node_whose_write_fails_on_a_full_disk_restarts_until_there_is_room` shows that.
