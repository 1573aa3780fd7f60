# B230: with too few `--columns`, decimal commas became the delimiter

- **Found by:** the independent test of the fixes to files, as a lead.
- **Symptom:** `a;1,5;2` with `--columns key,x` was stored under the key `a;1`.
- **Cause:** The delimiter that gave the listed number of cells won, whatever its cells contained.
- **Fix:** The comma is no candidate if a semicolon or tab gives every row more cells and explains every comma, while the
  comma leaves such a delimiter unexplained. The import then fails with the number of cells.
- **Test:** `decimal_commas_are_not_the_delimiter_if_too_few_columns_are_listed`.
