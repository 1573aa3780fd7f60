# B482: a failed export destroyed the earlier file, or left one that imported

- **Symptom:** On a full disk, a file with an extended attribute had 4,481 of 5,500 lines. A new path was left as an empty file.
  `run` and `job results` truncated their output at the first result, and a failed `--allow-inconsistent` replaced the earlier export.
- **Cause:** The path was created when it was opened, and overwritten in place whenever a rename would lose metadata (B178).
- **Fix:** See [the decision](../decisions/output-files.md).
- **Tests:** `outputs.rs` in `meshvm-formats`. A full disk, a mounted file and another owner need root, and were checked by hand.
