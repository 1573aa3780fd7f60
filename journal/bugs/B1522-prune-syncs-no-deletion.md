# B1522: a prune syncs none of its deletions

- **Found by:** a tester, by reading.
- **Symptom:** After a power cut, a `file://` URL could have the manifest of a pruned restore point without its files, or the files of a cancelled export.
- **Cause:** The store synced a directory after a write, but not after a deletion.
- **Fix:** `Store::delete` syncs each directory once per batch, also if an earlier attempt has deleted the file.
- **Other callers of the rule:** All cleanups use that function. A partial file that returns is in no listing.
- **Cost:** One sync per directory and 1,000 files.
- **Test:** None in CI, which cannot cut the power of a file system. `strace` shows the sync of `points` before the first deletion in `files`.
