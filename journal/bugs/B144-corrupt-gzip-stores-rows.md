# B144: a corrupt gzip file stored wrong rows before it failed

- **Found by:** the independent test of clients and connectors.
- **Symptom:** One flipped bit overwrote a record that the file never named.
- **Cause:** The checksum follows the data.
- **Fix:** A regular file is verified before its first row. A stream cannot be, since a feed is stored as it arrives; its
  error says that earlier rows may be corrupt.
- **Test:** `compressed_file_with_a_wrong_checksum_stores_no_row` in `tables.rs`.
- **Cost:** A compressed file is decompressed twice.
