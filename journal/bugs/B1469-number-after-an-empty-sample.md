# B1469: a number in a CSV column that was empty in the first 8 MiB was stored as text

- **Found by:** an independent tester.
- **Symptom:** `12.50` became `"12.50"`, with exit status 0.
- **Cause:** A column without a sampled cell was text, which every later cell fits.
- **Fix:** Unless another file gives the column a type, a later cell that is a number or a boolean by itself is refused, with the option to pass. The
  nodes refuse it only in a second parse, once they know the types of all files. Sampling on to the first cell was rejected: it would read every large
  file with an unused column twice.
- **Other callers:** A slow feed had this refusal already.
- **Cost:** A sparse column of text with such a cell needs `--column-type`.
- **Test:** `test_number_in_a_column_that_is_empty_in_the_sample_is_refused`.
- **Later:** Since B1472, the nodes refuse it only from cluster version 5.
