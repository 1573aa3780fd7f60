# B1468: a row ran twice if a digit followed the decimal in its id template

- **Found by:** the inventory of limits that the journal recorded. It is a remainder of B481.
- **Symptom:** With `{amount}{n}`, the row `12.50`, `7` ran as `12.507` and again as `12.5007`.
- **Cause:** The comparison removed only the zeros at the end of a run of digits.
- **Fix:** If the template lets a digit follow a decimal column, ids are compared without their points and without any zero after those.
- **Other callers:** The run with and without a job id share `check_converted_ids`.
- **Cost:** With such a template, a new id that differs from one of the job only in those zeros needs `--add-programs`.
- **Test:** `test_row_does_not_run_again_when_a_digit_follows_its_decimal`.
