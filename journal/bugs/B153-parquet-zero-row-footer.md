# B153: a footer that counted no rows imported none

- **Found by:** the independent test of clients and connectors.
- **Symptom:** 0 of 6 rows, with exit status 0.
- **Cause:** The reader limits its batches to the footer's count.
- **Fix:** Such a file contradicts itself, and is refused.
- **Test:** `parquet_footer_without_the_rows_of_its_row_groups_is_refused` in `tables.rs`.
