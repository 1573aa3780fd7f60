# B245: a second CSV header with numeric titles was stored as data

- **Found by:** the independent test of clients and connectors. The test of its fix found B290.
- **Symptom:** After `depot,sku,202401`, the rows under `depot,sku,202403` were merged into the field of January.
- **Cause:** The fix of B212 took any number in the row as proof of data.
- **Fix:** A number proves nothing if it is as long as a numeric title, or if several key cells equal their titles. Without
  the length, the row `word,5` under `word,2024` was refused (B290).
- **Test:** `second_header_with_numeric_titles_is_refused`.
- **Cost:** `word,1500` under that header is refused as ambiguous.
