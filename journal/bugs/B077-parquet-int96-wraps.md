# B77: an INT96 timestamp of 9999 became 1816

- **Found by:** the independent test of connectors.
- **Symptom:** Sentinel dates in files of Spark and Hive changed.
- **Cause:** The reader converts INT96 to 64-bit nanoseconds with wrapping arithmetic.
- **Fix:** A first pass over each INT96 column chooses the unit that holds all its values. Always reading microseconds was
  rejected: it drops the nanoseconds of files that were read correctly. A column that needs both range and nanoseconds is
  refused.
- **Test:** `test_int96_timestamps_keep_their_range_and_their_nanoseconds`.
- **Cost:** INT96 columns are read twice.
