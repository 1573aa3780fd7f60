# B84: one part of concatenated Parquet files was stored

- **Found by:** the independent test of connectors.
- **Symptom:** 100 of 300 records, with exit status 0.
- **Cause:** The offsets of the last footer pointed into the first part.
- **Fix:** The bytes that the column chunks do not account for are searched for the boundary of two files. Comparing lengths
  alone would refuse page indexes and Bloom filters.
- **Test:** `test_concatenated_parquet_files_are_refused`.
