# B246: a pandas index was dropped if a column had its name

- **Found by:** the independent test of clients and connectors.
- **Symptom:** After `groupby("depot").agg({"depot": "count"})`, the counts became the keys.
- **Cause:** Such an index was assumed to repeat the column.
- **Fix:** The values are compared, and a difference is refused as ambiguous. A range whose name differs from that of a
  column only in case is still omitted (B223).
- **Test:** `test_pandas_index_with_the_name_of_a_column_must_repeat_it`.
