# B1379: a directory with only markers imported nothing, and succeeded

- **Found by:** independent testers.
- **Symptom:** "imported 0 records", where a local copy is refused.
- **Cause:** `object_store` removes the final slash of a key, so the marker of an empty directory counted as an empty data file.
- **Fix:** An empty object counts as a file only if it has the name of a data file, and exists under its name without the slash.
- **Other callers:** The check of an export for an empty directory uses the same `is_directory_marker`.
- **Cost:** One HEAD request for each empty object with such a name. A local directory with only empty files of other names is now refused
  too.
- **Test:** The cases "only directory markers", "directory markers", "only empty parts" of `test_every_route_has_the_expected_outcome`.
