# B370: a pandas Series was a table or an iterable, depending on its rows

- **Found by:** the independent test of the fixes to jobs and files. The layout and the bytes are regressions of the fix of
  B332.
- **Symptom:** If one row lacked a key, the others lost all fields but `value`. Object columns lost nanoseconds, `[3,
  float16(1.5)]` became `[3, 1]`, and bytes among strings were hexadecimal despite the type `str`.
- **Cause:** A Series with differing keys was read as an iterable, which has another layout. A column of JSON could express
  neither an absent cell nor bytes. The other cells were left to pyarrow.
- **Fix:** A Series of rows is always a table with the columns of all rows. Cells without a common type cross as the Arrow
  extension type `meshvm.cell`, which has JSON, bytes or no cell. Nanoseconds, and `float16` or `longdouble` among other
  numbers, take that path.
- **Test:** `test_rows_of_a_series_are_flat_although_their_keys_differ` and the two tests after it.
- **Cost:** Memory grows with the rows times the distinct keys. As in any table, `value` is the whole value only if no row
  has another column. An integer beside a `float16` stays an integer.
