# B148: a failed export replaced the previous one with a valid part

- **Found by:** the independent test of clients and connectors.
- **Symptom:** After SIGTERM, the gzip file had 5% of the records and imported with exit status 0.
- **Cause:** The first block truncated the file. The command also never synced it.
- **Fix:** An export goes to an unnamed file, which replaces the path at the end and is synced. A path that a rename cannot
  replace, such as a mounted file, is still written in place.
- **Test:** `export_replaces_its_file_only_when_it_is_complete`.
- **Cost:** One copy of the export, its disk space, and a sync.
