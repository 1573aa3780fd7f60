# B223: a range index replaced a key column with its name in another case

- **Found by:** the second independent test of the fixes to files. The fix of B80 had caused it.
- **Symptom:** Records were stored under 0 and 1.
- **Cause:** The index was appended unless a column had exactly its name, but names match in any case.
- **Fix:** It is compared like any title.
- **Test:** `test_pandas_index_is_stored_unless_it_only_numbers_the_rows`.
