# B224: an emptied and refilled deque or list raised a false ConflictError

- **Found by:** the independent test of the fix of B177. The fix of B3 caused it.
- **Symptom:** A work queue was extended from a record, emptied, and refilled with the current items. `put` raised `ConflictError`.
- **Cause:** Only `list.clear()` dropped the origins, and a deque never replaced one.
- **Fix:** Removing the last item drops the origins of a deque, and of a list that was not created as a copy of a record. A read
  of the current stop replaces a deque's earlier origin, as it does a list's.
- **Tests:** `emptied_work_queue_has_no_origins`, `nonempty_work_queue_is_stale_until_it_receives_the_current_record`.
- **Cost:** Such an emptied queue overwrites its record unchecked, as in 0.2.0. Popping from a deque takes a few more instructions.
- **Remainder:** A comprehension of the current record that was extended with an earlier copy still conflicted.
  [Rereads](B252-refilled-dict-false-conflict.md) fix that, and replace the rule for reads above. Test:
  `comprehension_of_the_current_record_stays_current_when_it_is_extended`.
