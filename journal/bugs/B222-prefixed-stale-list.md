# B222: a stale list behind a prefix overwrote a committed change

- **Found by:** the independent test of the fix of B177, which caused it.
- **Symptom:** `put(key, [entry] + stale + get(key)[len(stale):])` raised no `ConflictError`, as it does in 0.2.0.
- **Cause:** `[entry] + stale` counted as an extended work list, whose origin any current read replaced, even an empty slice.
- **Fix:** A concatenation is a copy of its first operand that is a copy of a record, as in 0.2.0. An empty slice of a nonempty
  record replaces no origin of a nonempty list. A record that is `[]` still does, because the list then has all of it.
- **Test:** `stale_list_behind_a_prefix_conflicts`.
- **Cost:** `[*get(key)] + stale` conflicts again, as in 0.2.0.
