# B149: flat JSON Lines and tables accepted mixed currencies

- **Found by:** the independent test of clients and connectors.
- **Symptom:** `15.00 USD` and `1500 JPY` were stored as plain numbers.
- **Cause:** Each cell had a format of its own.
- **Fix:** A declared column shares one `Currency`, as in CSV.
- **Test:** `flat_rows_cannot_mix_currencies` in `tables.rs`.
