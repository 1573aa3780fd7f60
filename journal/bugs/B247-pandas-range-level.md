# B247: consecutive numbers in a later level of a pandas index were dropped

- **Found by:** the independent test of clients and connectors.
- **Symptom:** No record had that field.
- **Cause:** The fix of B80 read only the first level.
- **Fix:** Every named range becomes a column.
- **Test:** `test_every_range_level_of_a_pandas_index_is_stored`.
