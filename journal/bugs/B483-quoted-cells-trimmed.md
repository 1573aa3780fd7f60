# B483: quoted CSV cells were trimmed, and matched against `--null`

- **Symptom:** The keys `"a "`, `"a"` and `" a"` became one record. The country `"NA"` became null.
- **Cause:** The parser trimmed every cell and did not record its quotes.
- **Fix:** In a name or a text column, a quoted cell is its exact text. Other columns and titles still ignore quotes, because a
  writer that quotes every cell also quotes `"NULL"` among numbers, which would otherwise turn the column into text.
- **Tests:** `quoted_text_keeps_its_white_space` and `quoted_null_marker_is_text_except_among_other_types`.
