# B1409: a restore by the previous client drops the ids of operations

- **Found by:** an independent tester, with processes of two releases.
- **Symptom:** The previous client wrote and restored a backup of a cluster of version 5. A repeated import ran again, and reverted a job's write.
- **Cause:** The backup had operations under the label 4 (B1406), and only the new client sends `MergeCatalog`.
- **Fix:** That of B1406. Only a backup of format version 5 has operations, and the previous client refuses that format before it writes.
- **Other callers of the rule:** The nodes carry out `restore URL`, whatever the client's release.
- **Cost:** That of B1406.
- **Test:** `shard_of_version_5_returns_no_jobs_for_a_backup_of_format_version_4`.
