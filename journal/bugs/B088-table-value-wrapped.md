# B88: a column option wrapped the values of an export

- **Found by:** the independent test of connectors.
- **Symptom:** With `--key-column key`, each record became `{"value": ...}`.
- **Cause:** Any option selected the flat layout.
- **Fix:** The column `value` is the whole value whenever the names use exactly the other columns. A first version ignored
  the names, and lost the `partition` column of an export that is imported under a constant partition.
- **Test:** `test_column_options_do_not_wrap_the_values_of_an_export`.
