# B383: clearing the current dict caused a false conflict

- **Found by:** the independent test of the fixes to values. The fix of B179 for dicts caused it.
- **Symptom:** After `batch = OrderedDict(current); current.clear()`, a stale copy that got every field from `batch` raised
  `ConflictError`. 0.2.0 writes it.
- **Cause:** `clear()` revoked the reread of every copy of the record, although another copy could still be used.
- **Fix:** [That fix](B179-list-origin-precedence.md) is undone, so every copy of the current dict is a reread.
- **Test:** `copy_of_the_current_dict_is_a_reread_although_it_or_its_source_is_cleared`.
- **Cost:** A cleared copy that is refilled with stale entries is written, as in 0.2.0.
