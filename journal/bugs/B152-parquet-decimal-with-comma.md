# B152: `--decimal-separator ,` multiplied a Parquet decimal by 1,000

- **Found by:** the independent test of clients and connectors.
- **Symptom:** 1.250 was stored as 1250.0.
- **Cause:** The decimal became text with a point, which was then read with the user's separator.
- **Fix:** The option applies only to columns of text.
- **Test:** `decimal_separator_applies_only_to_text` in `tables.rs`.
