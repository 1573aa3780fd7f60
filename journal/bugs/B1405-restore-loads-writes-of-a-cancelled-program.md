# B1405: `restore --overwrite` loads writes that `job retry` then repeats

- **Found by:** an independent tester, on processes.
- **Symptom:** A cluster had cancelled a restored program before its first write. A later backup, in which that program had written, was restored on top. A retry then wrote again.
- **Cause:** For a running program of the backup, the comparison with the cluster checked only the launch.
- **Fix:** The restore is refused if that program, or one of its children, has more writes in the backup than its result in the cluster. The comparison is repeated after a wait for running calls, which a cancellation can end.
- **What remains:** For a parent, the bound is the largest count in its tree, and not their sum. That always shows whether it has written, which is what a retry depends on.
- **Other callers of the rule:** A finished program is compared by its whole result, and an atomic one has no write before that.
- **Cost:** The comparison unpacks the states and the children of the backup.
- **Test:** `backup_is_refused_if_its_running_program_has_more_writes_than_its_result_in_the_cluster`.
