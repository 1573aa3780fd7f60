# B145: data rows above the header were skipped as titles

- **Found by:** the independent test of clients and connectors.
- **Symptom:** Of a sorted file, 5,000 of 10,000 rows were stored, with exit status 0.
- **Cause:** Everything above the header was discarded.
- **Fix:** Rows directly above it that have the shape of data, and at least three cells together, are refused. One short row
  cannot be told from a title.
- **Test:** `data_rows_above_the_header_are_not_skipped_as_titles` in `csv_ambiguity.rs`.
