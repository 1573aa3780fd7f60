# B616: a path with `..` got the Hive column of the directory that it left

- **Symptom:** `import day=1/../b.csv` stored the field `day` in each record.
- **Cause:** Every component of the path was read as a directory of the file.
- **Fix:** `..` removes the preceding component.
- **Test:** `directory_that_a_path_leaves_gives_no_column`.
