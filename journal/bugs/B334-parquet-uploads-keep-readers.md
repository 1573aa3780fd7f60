# B334: Parquet uploads that waited for a lock blocked all other large ones

- **Found by:** reading the fix of B218, and confirmed on three nodes.
- **Symptom:** While four uploads waited for a locked record, a fifth into another partition got no response until they failed after 120 s.
- **Cause:** An import kept one of the node's four readers, which bound the memory of pages, until the end of its file.
- **Fix:** Once its last block has waited for 1 s, an import closes its reader, and later opens it at the next row
  (`files/parquet_cursor.rs`). Six files with different encodings and row groups were stored whole across five pauses of the quorum.
- **Test:** `test_parquet_imports_that_wait_for_a_lock_block_no_parquet_import`.
- **Cost:** After each such wait, the reader skips the earlier rows of its row group, and may wait for its turn again.
