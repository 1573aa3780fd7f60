# B170: a corrupt delta-encoded Parquet page aborted the node

- **Found by:** the independent test of the fixes to files.
- **Symptom:** An upload of 347 bytes ended the node with a failed allocation of 140 TB.
- **Cause:** The `parquet` crate allocates for the count in the page's data. A failed allocation is no panic, so the fix of
  B62 did not catch it.
- **Fix:** `parquet_pages.rs` compares those counts with the page's header and the footer first.
- **Test:** `test_delta_page_that_claims_too_many_values_is_refused`.
- **Cost:** Columns with these two encodings are decompressed twice.
