# B1326: exports of two clusters to one directory both succeeded

- **Found by:** independent testers.
- **Symptom:** The directory had the files of both, and one manifest.
- **Cause:** An export checked once that its directory was empty, and later ignored the files of others.
- **Fix:** After its last file, an export lists the directory, and fails if it finds a part or the manifest of another. Each writes before it lists,
  so at most one passes; both may fail. The cleanup deletes a manifest only if it lists its own files, and only its own partial files. A conditional
  write of a claim was rejected: not every server has one, and a successful export would have to delete it.
- **Other callers:** Backups have names of their own for each restore point.
- **Cost:** None: that listing existed.
- **Test:** `test_only_one_of_two_clusters_exports_to_a_directory`.
