# B80: a pandas index of consecutive numbers was dropped

- **Found by:** the independent test of connectors.
- **Symptom:** After `set_index("invoice")`, no record had its invoice number.
- **Cause:** pandas describes a range index only in the schema's metadata. An unnamed index was dropped whatever it held.
- **Fix:** `pandas_index.rs` appends a named range as a column, and drops an unnamed index only if it is a single level of
  integers, which a filtered frame has as row numbers.
- **Test:** `test_pandas_index_is_stored_unless_it_only_numbers_the_rows`.
