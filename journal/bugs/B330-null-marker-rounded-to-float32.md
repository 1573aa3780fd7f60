# B330: `--null 999999.99` also erased the float64 1000000.0

- **Found by:** the independent test of files and clients. The fix of B281 had caused it.
- **Symptom:** With a marker such as `99999999`, the valid amount 1e8 of Parquet, a table or flat JSON Lines was stored as
  `null`.
- **Cause:** Every float was also compared with the marker rounded to float32.
- **Fix:** The marker is rounded only for a float32 column, and not to zero or infinity.
- **Test:** `null_marker_is_rounded_only_for_a_float32_column`.
- **Cost:** None. In a float32 column, 999999.99 and 1000000.0 are the same value.
