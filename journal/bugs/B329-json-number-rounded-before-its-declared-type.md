# B329: `--column-type COLUMN=decimal` rounded the numbers of flat JSON Lines

- **Found by:** the independent test of files and clients. 0.2.0 has it too.
- **Symptom:** `98765432109.876543` was stored as `"98765432109.87654"`, and `1.10` as `"1.1"`. `=str` and `=int` lost digits
  too.
- **Cause:** The line was parsed to floats first, and the cell was the text of the float.
- **Fix:** The cell is the literal in the line.
- **Test:** `declared_type_reads_the_literal_of_a_json_number`.
- **Cost:** One more scan of the line for each such cell.
