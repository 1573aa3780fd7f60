# B230, B277: with too few `--columns`, decimal commas became the delimiter

- **Found by:** the independent test of the fixes to files, as a lead. A later one found the cases of B277.
- **Symptom:** `a;1,5;2` with `--columns key,x` was stored under the key `a;1`.
- **Cause:** The delimiter that gave the listed number of cells won, whatever its cells contained.
- **Fix:** The comma is no candidate if it always stands between digits, and another delimiter separates those numbers and
  gives every row more cells. The import then fails with the number of cells. A first version required plain numbers, and
  missed units, padding and `|` (B277). `DHL|HAM|1,5` remains a key and a value.
- **Test:** `decimal_commas_are_not_the_delimiter_if_too_few_columns_are_listed`.
