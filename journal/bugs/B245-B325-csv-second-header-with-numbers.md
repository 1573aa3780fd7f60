# B245, B325: a second CSV header with numeric titles was stored as data

- **Found by:** the independent test of clients and connectors. The test of its fix found B290, and the test of that one B325.
- **Symptom:** After `depot,sku,202401`, the rows under `depot,sku,202403` were merged into the field of January.
- **Cause:** The fix of B212 took any number in the row as proof of data.
- **Fix:** A number proves nothing under a numeric title, or if several key cells equal their titles. It is data if it lacks the year of
  that title and has another length, so `word,5` under `word,2024` is not refused (B290). The length alone took `sku,10` under `sku,9`
  for data (B325).
- **Test:** `second_header_with_numeric_titles_is_refused`.
- **Cost:** `word,1500` under that header, and `word,15` under `word,1`, are refused as ambiguous.
