# B293: the only writer of a record got a false ConflictError from its own put

- **Found by:** the independent test of the fixes to the VM and to execution. The fix of B3 caused it.
- **Symptom:** After `recent = deque(get(key))`, the second `put(key, list(recent))` raised `ConflictError`. 0.2.0 completes it.
- **Cause:** `put` refreshed only the origin of its argument, a temporary. The deque kept the first version.
- **Fix:** A `put` of a value with an indirect origin, or with one from an earlier stop, replaces that origin in every value that has
  it indirectly. The collector applies this to the values of the stop, and the hop to older ones, so nothing more travels.
- **Rejected:** Counting every `put` as a [reread](B252-refilled-dict-false-conflict.md). An `update`, or a `put` of an unrelated value,
  would then make a copy current that lacks another program's change.
- **Tests:** `put_of_a_temporary_refreshes_its_indirect_source`, `put_of_a_temporary_hides_no_other_change`.
- **Cost:** Of two indirect copies of one version, the second overwrites the program's own `put` of the first, as in 0.2.0. The hop
  after such a `put` scans the words of the state, and a `put` of an indirect copy from the same stop pays gas to hash its record.
- **Remainder:** `put(key, {**get(key), **value})` refreshed `value` only if that came from an earlier stop and was merged once. The
  temporary has the origin of `value` behind its direct one, and `put` looked only at the first. It now replaces that second origin
  if both have the same version, so no other program's change lies between them. A later merge in the stop sees the replacement.
  Test: `merge_into_the_current_record_refreshes_a_copy_from_the_same_stop`.
- **Limit:** Any other write of the program is a change, as the manual says.
