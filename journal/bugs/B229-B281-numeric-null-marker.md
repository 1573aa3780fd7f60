# B229, B281: `--null` ignored the numbers of Parquet, tables and flat JSON Lines

- **Found by:** the independent test of the fixes to files, as a lead. A later one found the cases of B281.
- **Symptom:** With `--null=-999`, CSV stored `null` and the same table in another format stored -999.
- **Cause:** `is_null` compared only strings.
- **Fix:** Numbers and decimals are compared by value, unless the marker is a code such as `0000`. Comparing their JSON text
  was tried first, and missed float32, decimals and exponents (B281).
- **Test:** `numeric_null_marker_applies_to_every_format`.
