# B1325: the files of a failed export were imported as if they were complete

- **Found by:** independent testers.
- **Symptom:** Less than half of the records were imported, with exit status 0.
- **Cause:** Nothing required a manifest, and the manual told users to delete it in order to import edited files.
- **Fix:** A directory with a file named `part-NONCE-CUT-SHARD-INDEX` needs its manifest. The intent to import the files as they are is now explicit:
  an empty file `_manifest.ignored`. A marker that a running export writes and later deletes was rejected: it misses incomplete copies and the exports
  of released versions, and needs the permission to delete.
- **Other callers:** Files that the user names one by one are not compared with a manifest.
- **Cost:** A script that deletes the manifest must create `_manifest.ignored` instead. The error says so.
- **Test:** `test_files_of_a_failed_export_are_refused`. The cases "absent manifest", "absent nested manifest", "edited export" of
  `test_every_route_has_the_expected_outcome`.
