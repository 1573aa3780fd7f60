# B487: `job profile` showed 116 of 1,001 stops as `(all)`

- **Symptom:** The row had 3 to 4% of the gas of a long program.
- **Cause:** It summed only the stops that a shortened trace keeps.
- **Fix:** The entries on both sides of a gap have the stop index, the total gas and the time, so the totals are now exact, and
  the gaps have a row of their own. The output also counts the running programs and the rolled-back attempts that it omits.
- **Test:** `profile_counts_the_stops_that_a_long_trace_has_lost`.
