# B396: garbage made a stop drop origins and their keys

- **Found by:** the independent test of the fixes to values. The fix of B354 caused it.
- **Symptom:** After a stop with 40 MB of live data, a `scan` that found a record missing was no reread, and `put` raised a false
  `ConflictError`. The same stop dropped the indirect origins of values with 16 or more.
- **Cause:** The test for the memory limit used the length of the heap before the collection, which includes garbage.
- **Fix:** Above that length, a trial collection decides whether the survivors exceed the limit.
- **Test:** `origins_keep_their_keys_if_only_garbage_exceeds_the_memory_limit`.
- **Cost:** In a program with `put`, a collection of a heap over 64 MiB copies its survivors twice. At the real limits of memory and
  state, the keys are still dropped.
