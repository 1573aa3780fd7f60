# B146: a second header with other columns was stored as data

- **Found by:** the independent test of clients and connectors.
- **Symptom:** A merge of two concatenated files overwrote the wrong fields.
- **Cause:** The check required over half of the titles.
- **Fix:** The titles of the name columns suffice.
- **Test:** `second_header_that_shares_only_the_key_columns_is_refused` in `csv_ambiguity.rs`.
