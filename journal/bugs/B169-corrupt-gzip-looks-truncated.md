# B169: a corrupt gzip file passed for a truncated one

- **Found by:** the independent test of the fixes to files.
- **Symptom:** Some flipped bits still stored wrong rows.
- **Cause:** The fix of B144 took an unexpected end for a truncation, whose rows are intact.
- **Fix:** A file that does not verify stores no row, whatever the error.
- **Test:** `truncated_file_is_refused`.
- **Cost:** To save the rows of a truncated file, decompress it into a pipe.
