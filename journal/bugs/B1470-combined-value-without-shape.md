# B1470: the Parquet output of a combined value had no shape column

- **Found by:** an independent tester.
- **Symptom:** `3` became `3.0` and missing keys became nulls, with no record of that.
- **Cause:** Only `value` and `writes` counted as columns with the values of users.
- **Fix:** `combined`, `before` and `after` have shapes too.
- **Other callers:** Parquet files and `to_arrow()` share `get_shape_title`.
- **Cost:** A further column where typing has changed a value.
- **Test:** `each_column_with_values_of_users_has_its_shapes`.
