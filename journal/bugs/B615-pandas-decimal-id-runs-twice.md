# B615: a decimal id from pandas ran again after the same id from Arrow

- **Symptom:** A job ran a pyarrow table with the ids `1.5` and `2.25`, as `1.50` and `2.25`. The same rows in a pandas DataFrame ran `1.5` a second time.
- **Cause:** The comparison of trailing zeros (B481) was made only for typed decimal columns, although the job may have got its ids from one.
- **Fix:** It is also made for an id column that has `Decimal` objects.
- **Test:** `test_row_does_not_run_again_when_its_decimal_id_comes_from_another_library`.
- **Limit:** Text ids, as in CSV, are not compared, because `1.5` and `1.50` may be different names.
