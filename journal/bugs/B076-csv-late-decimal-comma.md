# B76: a late `1,250` became 1250

- **Found by:** the independent test of connectors.
- **Symptom:** A semicolon CSV whose sample had only whole numbers stored later decimals 1,000 times too large.
- **Cause:** A sample without evidence chose the point, and did not record that it had guessed. The currency had the same
  gap.
- **Fix:** The separator stays undecided, and each later cell with a point or comma is judged by the rule of the sample. The
  first currency is shared by all parser threads.
- **Test:** `late_cell_is_refused_if_the_sample_left_its_decimal_separator_undecided` and `late_cells_cannot_mix_currencies`
  in `csv_ambiguity.rs`.
