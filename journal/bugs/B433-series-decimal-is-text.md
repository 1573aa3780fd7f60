# B433: a `Decimal` in a Series was read as text if another row lacked its field

- **Found by:** the independent test of clients and connectors. It is a regression of the fix of B370.
- **Symptom:** With `decimal_separator=","`, `Decimal("1.250")` was stored as 1250.0, and a null marker did not match.
- **Cause:** Cells without a common Arrow type are passed as JSON, in which a decimal is a string.
- **Fix:** The column's metadata lists whether it has decimals, 32-bit floats or text. A column with both decimals and text
  is refused if it is converted with a decimal comma.
- **Test:** `test_numbers_of_a_series_keep_their_types_if_a_row_lacks_their_field`.
