# B1323: a partition of a Delta table was imported with its deleted rows

- **Found by:** independent testers.
- **Symptom:** `import table/day=2027-01-10` stored a deleted row.
- **Cause:** Only the names below the given directory were compared with those of transaction logs.
- **Fix:** Every directory above the input is examined too, also for a single file, and also for Hudi and Iceberg. The search ends at a name that
  starts with `.` or `_`, below which a table has no rows. A local path is examined with and without its symbolic links.
- **Other callers:** The client, `file://` and buckets share `DirectoryListing::check_files`, and differ only in their `FileTree`.
- **Cost:** Three listings of one page for each level of a URL. A table whose root is outside the location, or cannot be listed, is not found.
- **Test:** The cases "Delta partition", "Delta file", "Hudi partition", "Iceberg partition" of `test_every_route_has_the_expected_outcome`.
- **Later:** B1475 narrows the names of Iceberg.
