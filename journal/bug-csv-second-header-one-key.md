# B174: a second header with one key title was stored as data

- **Found by:** the independent test of the fixes to files.
- **Symptom:** With one name column, the title in another case or another column went unnoticed.
- **Cause:** The fix of B146 required the exact title in the same column.
- **Fix:** Partial. Another case is refused. The title in another column stays open: `status,invoice,owner` cannot be told
  from a row whose second cell is the word "invoice", and such files must still import.
- **Test:** `second_header_with_the_key_title_in_another_case_is_refused`;
  `second_header_with_the_key_title_in_another_column_is_refused` is expected to fail.
