# B269: a stale list behind an empty slice overwrote a committed change

- **Found by:** the independent test of the clients. 0.2.0 has it too.
- **Symptom:** `put(key, [entry] + current[:0] + stale)` raised no `ConflictError`.
- **Cause:** The slice had the direct origin of the current read, which hid that of `stale`, although it supplied no item.
- **Fix:** An empty slice has an indirect origin, unless the stop has [reread](B252-refilled-dict-false-conflict.md) the record.
- **Test:** `stale_list_behind_a_prefix_conflicts`.
- **Cost:** None. A list that also receives a current item is the open part of [B179](B179-list-origin-precedence.md).
