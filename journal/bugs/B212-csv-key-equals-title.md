# B212: a row whose key equalled its title was refused

- **Found by:** the second independent test of the fixes to files. The fixes of B146 and B174 had caused it.
- **Symptom:** `Word,3,0.3` under `word,count,share` was called a second header.
- **Cause:** The check ignored the other cells.
- **Fix:** A row with a number is data. One with only text is ambiguous, and stays refused.
- **Test:** `second_header_with_the_key_title_in_another_case_is_refused`.
