# B301: under `testing.Store`, `put` disturbed a loop over its dict

- **Found by:** the independent test of the fixes to the VM and to execution.
- **Symptom:** An `OrderedDict` raised an error, and a dict with a moved key skipped an entry.
- **Cause:** `put` refills the dict with tracked keys.
- **Fix:** Partial. Those dicts are not refilled. The gap of a key that the program has added and removed leaves no trace,
  and still shows it.
- **Failed attempts:** `put` refilled a dict with changed keys only if `gc.get_referrers` found no iterator of it. That fixed the gap, also
  for `reversed`, but scans the whole heap: 2,000 calls of `put(key, {**record, "flag": 1})` took 9.7 s instead of 0.07 s. It was not kept.
  Never refilling a dict with an added key would miss the conflict of two such `put`s from one read.
- **Test:** Cases of `test_store_gives_the_result_of_a_cluster`, one of them expected to fail.
