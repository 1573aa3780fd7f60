# B462: one `Decimal` changed how the text of its pandas column was read

- **Found by:** the independent test of the fixes to uploads and files. It is a regression of the fix of B433.
- **Symptom:** `"1,250"` was stored as 1250.0, and null markers were compared as numbers.
- **Cause:** The whole column counted as decimals.
- **Fix:** A column with both counts as text. It is refused with a decimal comma or a numeric null marker, which treat the
  two differently.
- **Test:** `test_decimal_does_not_change_the_text_cells_of_its_column`.
