# B219: a corrupt fixed length or dictionary count allocated gigabytes

- **Found by:** the second independent test of the fixes to files.
- **Symptom:** A node with a memory limit aborted on an upload.
- **Cause:** The `parquet` crate allocates before it checks the page.
- **Fix:** A dictionary page must be long enough for its values, and the fixed lengths bound the rows of a batch.
- **Test:** `parquet_page_that_is_shorter_than_its_values_is_refused`.
- **Cost:** Dictionary pages are decompressed twice.
