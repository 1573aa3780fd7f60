# B268: the cells of a pandas column with times and other types were altered

- **Found by:** the independent test of clients and connectors.
- **Symptom:** After a date, a datetime lost its time. After a datetime, 45294 became a time in 1970.
- **Cause:** pyarrow converts such a column to the type of its first cell.
- **Fix:** Each cell is converted by itself, as for dicts with different keys.
- **Test:** `test_times_keep_their_values_beside_cells_of_other_types`.
