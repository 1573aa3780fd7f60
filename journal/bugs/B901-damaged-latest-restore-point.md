# B901: a damaged restore point hides the intact ones, or lets a prune delete them

- **Found by:** an independent tester, twice.
- **Symptom:** After a file of the latest restore point was damaged, `backup prune` deleted the only restore points that could be restored. One damaged manifest also made `backup list` fail, although `restore --at` needs its ids.
- **Cause:** The prune compared only sizes. The first fix read the files whose version in the storage differed from the manifest. A flipped bit changes no version, so each later backup shared that file and succeeded, and the prune trusted it.
- **Fix:** A prune reads every file of the latest restore point. A backup reads every file that it shares, and uploads it again if that fails. `backup list` omits a damaged manifest, with a warning.
- **Other callers of the rule:** A restore already read every file first. A backup through the client shares nothing. A backup does not read back what it has just uploaded; the next prune or backup does.
- **Cost:** Each prune, and each backup after the first, downloads about one restore point. Uploads are as incremental as before.
- **Test:** `damage_that_changes_no_version_stops_a_prune_and_is_repaired_by_the_next_backup` and `damaged_latest_restore_point_neither_hides_the_earlier_one_nor_lets_a_prune_delete_it`.
