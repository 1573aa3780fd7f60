# B214: an empty line in a quoted cell hid the data above a header

- **Found by:** the second independent test of the fixes to files.
- **Symptom:** 1 of 1,002 rows was stored.
- **Cause:** The check of B173 sought the previous empty row by physical lines.
- **Fix:** It parses rows from the start of the file.
- **Test:** `data_rows_above_the_header_are_not_skipped_as_titles`.
