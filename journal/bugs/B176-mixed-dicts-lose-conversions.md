# B176: dicts with different keys lost Arrow's conversions

- **Found by:** the independent test of the fixes to files. The fix of B157 had caused it.
- **Symptom:** A `Decimal` or date raised `TypeError`, and NaN was not null.
- **Cause:** The cells went through `json.dumps` unchanged.
- **Fix:** `_convert_cell` converts them first. NumPy arrays count as lists.
- **Test:** `test_dicts_with_different_keys_are_converted_like_those_with_equal_keys` compares both paths.

The first fix omitted `bytearray`. It is converted like `bytes`, and the same test covers it.
