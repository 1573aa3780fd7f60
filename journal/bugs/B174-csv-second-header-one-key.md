# B174: a second header with one key title was stored as data

- **Found by:** the independent test of the fixes to files.
- **Symptom:** With one name column, the title in another case or another column went unnoticed.
- **Cause:** The fix of B146 required the exact title in the same column.
- **Fix:** Partial. Another case is refused. The title in another column stays open: `status,invoice,owner` cannot be told
  from a row whose second cell is the word "invoice", and such files must still import. No rule separates them: the lines
  `user,role,city`, `ada,admin,Oslo` and `bob,user,Kiel` are a valid file, and with `team,user,site` as the last they begin a
  second one. Only the meaning of the words differs. If most titles recur, the row is refused, and a title under a column of
  numbers gets a warning with its line.
- **Test:** `second_header_with_the_key_title_in_another_case_is_refused`.
- **Second reading:** Confirmed. The same bytes are a valid file and a concatenation, so any rule is wrong for one of them.
- **Resolution:** A contract. [`import` and `run` take several files](../decisions/several-files.md), each with its own header.
  `file_has_one_header_and_each_file_has_its_own` tests both sides.
