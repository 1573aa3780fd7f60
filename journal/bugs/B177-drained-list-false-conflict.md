# B177: a refilled work list raised a false ConflictError

- **Found by:** the independent test of the fix of B3, which caused it.
- **Symptom:** A list was extended from a record, emptied by `pop()`, and extended from it again in the stop that wrote it.
  `put` raised `ConflictError`.
- **Cause:** The list kept the origin of the first read.
- **Fix:** A read of the current stop replaces an earlier origin. Only a nonempty list that began as a copy of that record keeps
  the earlier one, so `stale + get(key)` conflicts as in 0.2.0.
- **Test:** `value_that_receives_the_current_items_does_not_conflict`.
- **Cost:** None known.
