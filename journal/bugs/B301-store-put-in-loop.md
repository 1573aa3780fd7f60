# B301: under `testing.Store`, `put` disturbed a loop over its dict

- **Found by:** the independent test of the fixes to the VM and to execution.
- **Symptom:** An `OrderedDict` raised an error, and a dict with a moved key skipped an entry.
- **Cause:** `put` refills the dict with tracked keys.
- **Fix:** Partial. Those dicts are not refilled. The gap of a key that the program has added and removed leaves no trace,
  and still shows it.
- **Failed attempts:** `put` refilled a dict with changed keys only if `gc.get_referrers` found no iterator of it. That fixed the gap, also
  for `reversed`, but scans the whole heap: 2,000 calls of `put(key, {**record, "flag": 1})` took 9.7 s instead of 0.07 s. It was not kept.
  Never refilling a dict with an added key would miss the conflict of two such `put`s from one read.
  With `gc.freeze()` before the run, those calls took 1.35 s instead of 0.19 s. The scan still grows with the program's own objects, and it changes the caller's collector.
  Replacing only the added keys, with `popitem`, made 60 of 1,000 generated loops differ instead of 37, and missed that conflict too.
- **Test:** Cases of `test_store_gives_the_result_of_a_cluster`, one of them expected to fail.

## Final resolution

Closed: `Store` no longer tracks values, so `put` leaves its dict alone. Test: `test_store_gives_the_result_of_a_cluster`. The tests that are named above have been replaced.
