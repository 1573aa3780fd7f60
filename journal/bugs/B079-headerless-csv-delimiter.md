# B79: one `;` chose the delimiter of a file without a header

- **Found by:** the independent test of connectors.
- **Symptom:** With `--columns`, every record got a wrong key.
- **Cause:** The delimiter came from the first row alone, and the comma lost each tie. A delimiter that split nothing could
  also win.
- **Fix:** `csv_delimiter.rs` compares the rows of the first 256 KiB. A tie that punctuation and decimal commas do not
  explain is refused.
- **Test:** `delimiter_of_a_file_without_a_header_follows_from_all_rows` in `csv_ambiguity.rs`.
