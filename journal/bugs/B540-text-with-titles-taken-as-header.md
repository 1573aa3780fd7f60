# B540: a CSV cell that mentioned two titles was refused as a second header

- **Symptom:** The row `missing; key; name,a` ended an import.
- **Cause:** The fix of B465 took any first cell that splits into two titles for a header.
- **Fix:** A cell is data if it is quoted, has a space after each other delimiter, or does not start with a title. The remaining
  guesses are frozen: [files are passed separately](../decisions/several-files.md).
- **Test:** `text_that_mentions_titles_is_data`.
