# B1377: a backup fails beside `lost+found`, and deletes the files of other programs

- **Found by:** an independent tester.
- **Symptom:** A backup to the root of a volume failed with "cannot delete files in". It also deleted any file below the URL with a name such as `HASH.jpg#1`.
- **Cause:** The removal of partial files visited everything below the URL, and matched only the start of a file's name.
- **Fix:** It visits only `files` and `points`. One function, `PointId::find_in_file_name`, decides by the whole path whether a backup writes a name.
- **Other callers of the rule:** A prune and the cleanup of a failed backup deleted every file in a restore point's directory, and now use that function. An export's cleanup now matches whole paths too.
- **Cost:** None.
- **Test:** `backup_and_prune_delete_only_files_that_a_backup_writes`.
