# B1467: the Arrow stream of another library was read unchecked

- **Found by:** the inventory of limits that the journal recorded. It is a remainder of B332.
- **Symptom:** A categorical Period was stored as a number.
- **Cause:** Only the classes of pyarrow had their schema checked, and the Rust reader drops the extension type of categories.
- **Fix:** If the process has loaded pyarrow, any other stream is opened with it and checked like its tables. What a library has changed before it
  exports its stream cannot be seen.
- **Other callers:** Imports and runs share `split_table`.
- **Cost:** None.
- **Test:** `test_stream_of_another_library_is_checked_like_a_table`.
