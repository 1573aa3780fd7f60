# B172: late cells of one column used both decimal separators

- **Found by:** the independent test of the fixes to files. The fix of B76 had caused it.
- **Symptom:** After `1.250,50`, the cell `1.250` became 1.25.
- **Cause:** Each late cell decided for itself.
- **Fix:** A late cell that needs a decimal comma is refused with the option.
- **Test:** `late_cell_is_refused_if_the_sample_left_its_decimal_separator_undecided`.
