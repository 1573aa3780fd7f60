# B301: under `testing.Store`, `put` disturbed a loop over its dict

- **Found by:** the independent test of the fixes to the VM and to execution.
- **Symptom:** An `OrderedDict` raised an error, and a dict with a moved key skipped an entry.
- **Cause:** `put` refills the dict with tracked keys.
- **Fix:** Partial. Those dicts are not refilled. The gap of a key that the program has added and removed leaves no trace,
  and still shows it.
- **Test:** Cases of `test_store_gives_the_result_of_a_cluster`, one of them expected to fail.
