# B64: reads of a record with many pending adds deposed every leader

- **Found by:** the independent test of the language.
- **Symptom:** 1,000 reads of a record with adds to 1,000 fields never ended.
- **Cause:** Each read searched and moved the record once per field, at no cost in gas.
- **Fix:** One pass applies all amounts. Gas is also no longer the only bound on the core's thread: every 4,096 gas an inline stop looks
  at the clock, and after 100 ms it starts again on a worker. A step counts the time of its stops as well as their gas.
  The simulator has no such timeout, so it stays deterministic.
- **Test:** `adds_to_many_fields_take_one_pass`, `stop_that_exceeds_the_slice_timeout_has_the_same_outcome_on_a_worker`.
- **Cost:** Four clock readings per stop, and one per 4,096 gas.
