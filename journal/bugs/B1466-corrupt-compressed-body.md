# B1466: a corrupt compressed HTTP body or redirected file stored wrong rows before it failed

- **Found by:** the inventory of limits that the journal recorded. It is a remainder of B144.
- **Symptom:** Rows that the source does not have were stored, and the error then said so.
- **Cause:** Every stream was treated as a feed, although one of known length has an end.
- **Fix:** Up to 64 MiB of such a stream are copied to a temporary file and verified first. That is as much as one line may take there already. A pipe
  or a chunked body may be endless, and its rows must be stored before its checksum exists.
- **Other callers:** Paths and URLs were verified before.
- **Cost:** Such a body is decompressed twice, and its first row waits for its last byte.
- **Test:** `compressed_file_with_a_wrong_checksum_stores_no_row`.
- **Later:** Since B1477, a redirected file is not copied.
