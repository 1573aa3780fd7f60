# B332: a pandas Series, an index and Polars batches were stored with other values

- **Found by:** the independent test of files and clients. These are remainders of B157, B268, B93 and B81.
- **Symptom:** A merge from a Series of dicts set the fields of other rows to `null`. A datetime in an index, a category or a
  set lost its time. Polars objects in batches were stored as addresses, `["abc", b"\x01"]` as hexadecimal, `[1.5, True]` as
  floats, a categorical Period as 648, and a `time` without its offset. A name was truncated at a NUL.
- **Cause:** Only the object columns of a DataFrame were prepared, and only for times and dicts.
- **Fix:** A Series of rows becomes a DataFrame (see B370). Each Polars batch is prepared
  like a DataFrame. Index levels and categories are checked like columns, and any mixture of types other than numbers is
  converted cell by cell. A pyarrow schema with a NUL or with categories of an extension type is refused.
- **Test:** `test_dicts_in_a_series_keep_their_own_keys` and the five tests after it.
- **Cost:** The reader
  of a table takes the GIL once more at its end. The stream of a library other than pandas, Polars and pyarrow is read
  unchecked.
