# B1460: the uncommitted files of Spark and unfinished uploads were imported

- **Found by:** a lead of independent testers, and then the tests below.
- **Symptom:** The files of failed tasks, overwritten files and `rows.csv._COPYING_` were imported with exit status 0.
- **Cause:** `_spark_metadata` and `_committed_*` were skipped as markers.
- **Fix:** They are read, and a file that they do not list, or a listed one that is missing, is refused. So is `_temporary` without `_SUCCESS`, and
  the name of an unfinished upload. A table whose files are all committed is imported as before. The tests write these logs by their known layout; no
  Spark has written them.
- **Other callers:** `_spark_metadata` is also found above a partition or a single file.
- **Cost:** The coordinator reads the logs, of up to 256 MiB each.
- **Test:** The cases "uncommitted stream", "overwritten transaction", "unfinished job", "unfinished upload of Hadoop" of
  `test_every_route_has_the_expected_outcome`.
- **Later:** B1473 checks partitions, and B1475 narrows the markers of Databricks.
