# B351: the current record without a field made a stale record current

- **Found by:** the independent test of files and clients. It is a remainder of B298.
- **Symptom:** After `current = get(key); del current["balance"]; account.update(current)`, `put(key, account)` overwrote
  another program's `add`. 0.2.0 has it too, except with `current.items()`.
- **Cause:** A direct origin replaced the stale one, as if its dict still had every entry.
- **Fix:** Removing an entry marks the direct origins of its dict. A marked origin replaces a stale one only if its dict has
  every key of the target. Comparing the keys without the mark was rejected: `stale["note"] = 1; stale.update(get(key))` is
  valid in 0.2.0.
- **Test:** `current_record_without_a_field_leaves_that_field_stale`.
- **Cost:** If the record has changed, a program that removes a field from the current record and merges that into a stale
  one with a further key conflicts, even if it assigns the field afterwards. `dict(stale, **get(key))` still conflicts, as in
  0.2.0.
- **Failed attempt:** For a reduced record from an earlier stop, the fix kept both origins. That caused
  [B401](B401-reduced-stale-record-loses-update.md) and is undone, so such a merge loses the update, as in 0.2.0. Expected failure:
  `record_of_an_earlier_stop_without_a_field_leaves_that_field_stale`.

## Final resolution

A contract of [the read set](../decisions/vm-read-set.md): the program has read the change. Test: `other_value_is_written_after_a_reread_even_if_it_is_stale`. The tests that are named above have been replaced.
