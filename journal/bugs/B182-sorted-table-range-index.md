# B182: a table that was sorted in Arrow got wrong keys

- **Found by:** the independent test of the fixes to files. The fix of B80 had caused it.
- **Symptom:** Each record was stored under another row's invoice number.
- **Cause:** The metadata of a range index survives a sort.
- **Fix:** A range index is a name column only in a DataFrame. In a file or Arrow table it is a field with the values that
  pandas reads back; nothing there shows that they are out of date.
- **Test:** `test_range_index_gives_keys_only_in_a_data_frame`.
