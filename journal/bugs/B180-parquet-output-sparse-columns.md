# B180: nulls before a wide dict, and empty lists, still took gigabytes

- **Found by:** the independent test of the fixes to files.
- **Symptom:** A Parquet download of one record of 100 KB took over 1 GiB.
- **Cause:** The fix of B119 counted nulls only once the type was a struct.
- **Fix:** It counts them from the start, and null or empty lists too.
- **Test:** `value_with_too_many_leaves_or_too_many_null_cells_is_a_json_column`.
