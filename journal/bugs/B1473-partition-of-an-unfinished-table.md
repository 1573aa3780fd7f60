# B1473: one partition of an incomplete Spark table was imported with rows missing

- **Found by:** an independent tester.
- **Symptom:** `import table` was refused, but `import table/day=1` stored one of two rows and succeeded.
- **Cause:** Only transaction logs were sought above the input, and a stream's log was not searched for missing files there.
- **Fix:** The rule for `_temporary` also applies to the parent of each `NAME=VALUE` directory above the input. A partition must have each file of the
  stream's log whose URL has the partition's path at the depth of its files.
- **Other callers:** Databricks writes its markers into each partition. A file that the user names is no claim of completeness, and is not checked for
  either.
- **Cost:** One listing of one page for each `NAME=VALUE` level of a URL.
- **Test:** The cases "partition of an unfinished job" and "incomplete partition of a stream" of `test_every_route_has_the_expected_outcome`.
