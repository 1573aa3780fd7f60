# B465: a second header with both delimiters was stored if the key was not first

- **Found by:** the independent test of the fixes to uploads and files. It is a regression of the fix of B413.
- **Symptom:** `name;key;price, net` was stored as a row, and `12.5` below the title `2019` was refused.
- **Cause:** The first cell was no longer split. A fraction of four characters counted as a year.
- **Fix:** A first cell that splits into two titles is a header. No fraction follows a year.
- **Test:** `second_header_with_both_delimiters_is_refused_if_the_key_is_not_first` and `fraction_below_years_is_data`.
