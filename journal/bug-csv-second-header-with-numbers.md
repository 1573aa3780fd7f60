# B245: a second CSV header with numeric titles was stored as data

- **Found by:** the independent test of clients and connectors.
- **Symptom:** After `depot,sku,202401`, the rows under `depot,sku,202403` were merged into the field of January.
- **Cause:** The fix of B212 took any number in the row as proof of data.
- **Fix:** A number proves nothing if the header has a numeric title too, or if several key cells equal their titles.
- **Test:** `second_header_with_numeric_titles_is_refused`.
