# B415: the JSON columns of fastparquet were stored as text

- **Found by:** the independent test of clients and connectors. 0.2.0 has it too.
- **Symptom:** A column of dicts was stored as strings.
- **Cause:** The column has only the converted type JSON. The Parquet library recognizes only the logical type.
- **Fix:** The reader adds Arrow's JSON extension for the converted type.
- **Test:** `parquet_column_with_only_the_converted_type_json_stores_values`.
