# B59: a failed inconsistent export left an unreadable file

- **Found by:** the independent test of the operator's tools.
- **Symptom:** `export --allow-inconsistent` to Parquet, gzip or Zstandard saved nothing while a shard was down.
- **Cause:** The error returned before the encoder was finished, in the command and in Python.
- **Fix:** Both finish the file if it has a block, and then fail.
- **Test:** `inconsistent_export_that_fails_leaves_a_readable_file_in_every_format`.
