# B86: `10.120.130.140` became an int

- **Found by:** the independent test of connectors.
- **Symptom:** IP addresses were stored as numbers.
- **Cause:** Dots counted as thousands separators in a comma-separated file.
- **Fix:** Such a column is ambiguous and refused there, and in any file if all its cells are IPv4 addresses. Reading it as
  text would silently change files whose numbers were right.
- **Test:** `dotted_code_is_not_read_as_an_integer` in `csv_ambiguity.rs`.
