# B1521: a restore point with very many files refuses all later backups

- **Found by:** reading, in a study of the classes of bugs.
- **Symptom:** Each later backup failed with "the output of a step has N bytes". That takes an estimated 150,000 files.
- **Cause:** The plan of a backup stored all files of the latest restore point in one output, whose limit is 16 MiB.
- **Fix:** The plan stores none. Each coordinator reads them from the manifest, which never changes.
- **Other callers of the rule:** A prune and a restore store only ids. The other outputs of a backup have the files of one shard, or a few for each shard.
- **Cost:** A coordinator that takes over reads the manifest and lists the files again.
- **Test:** `restore_point_whose_file_names_exceed_the_output_of_a_step_does_not_refuse_the_next_backup`.
