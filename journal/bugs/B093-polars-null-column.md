# B93: a Polars column of only `None` was refused

- **Found by:** the independent test of connectors.
- **Symptom:** An error of the C data interface that named no column.
- **Cause:** Polars exports a Null array with a buffer, which arrow-rs refuses.
- **Fix:** The Python client casts Null to Boolean, at any depth.
- **Test:** `test_polars_columns_without_a_value_are_imported`.
