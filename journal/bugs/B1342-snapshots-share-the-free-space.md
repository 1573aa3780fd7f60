# B1342: Three snapshot downloads share the free space, and none ends

- **Found by:** an independent tester, with a node whose disk was 80% full and that was down while its records were overwritten.
- **Symptom:** The node stayed at 3/4 of its reserve with three partial copies, and the cluster refused all launches and imports.
- **Cause:** Downloads began without comparing their sizes with the free space, and then all waited for it.
- **Fix:** After its first chunk, a download reserves the record files that it lacks, and waits unless they fit beside the earlier reservations.
- **Other callers of the same rule:** the copies of moves use the same downloads.
- **Cost:** None with enough space. The keys that are not records are not reserved, because the receiver does not know their size. `cluster status` does not yet say that a copy waits for space.
- **Test:** `snapshots_that_fit_only_one_at_a_time_are_all_copied`.
