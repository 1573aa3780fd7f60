# B413: the cell `Boise, ID` was refused as a second header

- **Found by:** the independent test of clients and connectors. It is a regression of the fix of B369.
- **Symptom:** A valid file with that text in its first column, and the key column `id`, was refused. The second header
  `model,7.5,8` after `model,9,10` was stored.
- **Cause:** The first cell of every row was split by other delimiters. Any fraction below the integer titles counted as
  data.
- **Fix:** In a row of several cells, only the cells of names are split. Only a fraction below 1 shows data.
- **Test:** `cell_with_a_delimiter_and_a_title_is_data_outside_the_key_column` and
  `second_header_with_a_smaller_fraction_is_refused`.
