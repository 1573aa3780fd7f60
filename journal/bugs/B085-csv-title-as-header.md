# B85: a title was taken as the header

- **Found by:** the independent test of connectors.
- **Symptom:** A sheet titled `Invoice`, read with `--key-column invoice`, got wrong keys and field names.
- **Cause:** The first row with the named columns won, however few titles it had.
- **Fix:** A single title yields to a wider header within 100 lines. Any other row that has the named columns and extends
  past the header is refused.
- **Test:** `title_that_equals_the_key_column_is_not_the_header` in `csv_ambiguity.rs`.
