# B229: `--null` ignored the numbers of Parquet, tables and flat JSON Lines

- **Found by:** the independent test of the fixes to files, as a lead.
- **Symptom:** With `--null=-999`, CSV stored `null` and the same table in another format stored -999.
- **Cause:** `is_null` compared only strings.
- **Fix:** A number is compared by its JSON text, and a whole float also without `.0`. So the marker `0000` matches no
  number.
- **Test:** `numeric_null_marker_applies_to_every_format`.
