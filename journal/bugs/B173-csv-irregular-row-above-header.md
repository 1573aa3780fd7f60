# B173: one irregular row hid the data above a header

- **Found by:** the independent test of the fixes to files.
- **Symptom:** 1,000 rows were dropped if the last had empty cells or a line break.
- **Cause:** The check of B145 stopped at the first line that did not look like data.
- **Fix:** It parses all rows up to the previous empty one. Over 20 rows with a key are data in any case.
- **Test:** `data_rows_above_the_header_are_not_skipped_as_titles`.
