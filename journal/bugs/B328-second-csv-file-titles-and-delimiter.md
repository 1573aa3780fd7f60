# B328: the titles of a second CSV file, or all its lines, were stored as records

- **Found by:** the independent test of ordinary use. 0.2.0 has it too.
- **Symptom:** After `cat january.csv february.csv`, the title `Stock February,,` was a record. If the second file had another
  delimiter, each of its lines was a key.
- **Cause:** Only the repeated header itself was recognized, and only with the first delimiter.
- **Fix:** A row of one cell is refused if a delimiter splits it into the key titles. The rows before a repeated header are refused if they
  fill the same cells as the title rows of the first. They are not skipped, because they can be data with empty cells.
- **Tests:** `second_header_with_another_delimiter_is_refused` and `titles_of_a_second_file_are_refused`.
- **Cost:** Such data before a repeated header is refused. Titles that end a block are stored before the error. Titles of another shape
  than the first file's cannot be told from data.
- **Resolution:** A contract. [`import` and `run` take several files](../decisions/several-files.md), each with its own header.
  `file_has_one_header_and_each_file_has_its_own` tests both sides.
