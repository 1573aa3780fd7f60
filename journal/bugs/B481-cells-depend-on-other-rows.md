# B481: an appended DataFrame row changed the ids and values of the others

- **Symptom:** `Decimal("12.50")` became the id `12.500`, so a repeat under one job id ran every row again. Ints beside floats became floats.
- **Cause:** pyarrow infers one type, scale and key order for a pandas `object` column.
- **Fix:** Such a column is passed cell by cell if it has decimals, ints beside floats, ints beyond 64 bits, or dicts with another key order.
  In Polars, Arrow and Parquet the scale is part of the column's type, and the cell's own digits are gone. There a run is refused if the
  job has one of its new ids with other trailing zeros, unless `--add-programs` is given.
- **Rejected:** Removing trailing zeros from names. It would change stored keys, and give one row different ids in CSV and in Parquet.
- **Tests:** `test_value_of_an_object_cell_does_not_depend_on_other_rows`, `test_key_of_an_object_cell_has_its_own_digits` and
  `test_row_does_not_run_again_when_another_changes_the_scale_of_its_id`.
- **Limits:** A key from a typed decimal column has that column's scale. The comparison of ids misses a template in which a digit directly follows the decimal.
