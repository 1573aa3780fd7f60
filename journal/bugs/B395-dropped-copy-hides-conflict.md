# B395: a dropped copy of the current list is a reread if that list survives a hop

- **Found by:** the independent test of the fixes to values. It is a remainder of B355, and 0.2.0 has it too.
- **Symptom:** After `print(list(current))` and a hop that `current` survives, the `put` of a stale copy overwrites a newer record.
- **Cause:** A copy and its source share one storage of unused items, and the hop cannot tell which of them has survived.
- **Failed attempt:** Ignoring the survivors that have a direct origin detected the conflict, but gave a false one for
  `items = list(current)` whose items are used after the hop, which works in 0.2.0.
- **Test:** `dropped_copy_of_a_current_list_that_survives_a_hop_is_no_reread` is expected to fail.

## Final resolution

A contract of [the read set](../decisions/vm-read-set.md): the program has read the change. Test: `other_value_is_written_after_a_reread_even_if_it_is_stale`. The tests that are named above have been replaced.
