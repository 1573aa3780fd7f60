# B119: a Parquet download of one nested record took 2 GiB

- **Found by:** the independent tests of connectors and of access control.
- **Symptom:** A rate table of 300 by 300 zones became 90,000 columns.
- **Cause:** The limit of 1,000 fields applied to each dict, not to the schema. Nulls among wide dicts also took a cell in
  every column.
- **Fix:** A dict with over 1,000 leaves, or with over a million null cells in one batch, is a JSON column.
- **Test:** `value_with_too_many_leaves_or_too_many_null_cells_is_a_json_column`.
