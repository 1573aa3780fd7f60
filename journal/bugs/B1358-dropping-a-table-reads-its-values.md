# B1358: Dropping an old table reads all its values in one checkpoint

- **Found by:** an independent tester, with a replica of 750 MB of cold results that copied a snapshot.
- **Symptom:** The shard stayed degraded for 26 to 63 s after the copy.
- **Cause:** A deletion verified the checksum of each value that it passed, page by page.
- **Fix:** A write verifies only the key of a large neighbour, by the hash in the entry that follows it.
- **Other callers of the same rule:** every put and deletion, through `find_lower_bound`.
- **Cost:** None. The table is still dropped in one transaction, which reads two pages per large value.
- **Test:** `deletions_and_scans_of_keys_do_not_read_large_values`.
