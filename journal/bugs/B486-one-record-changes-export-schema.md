# B486: one record with another field turned a Parquet export into JSON text

- **Symptom:** DuckDB's `max(value.grams)` returned `'900'` instead of 12000. One float among ints had the same effect on its field.
- **Cause:** A column was typed only if that alone was exact.
- **Fix:** [Shapes](../decisions/parquet.md#records-with-different-fields).
- **Tests:** `shapes.rs` in `meshvm-formats`.
