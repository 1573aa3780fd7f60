# B179: stale items in a current list overwrote a committed change

- **Found by:** the independent test of the fix of B3. 0.2.0 has it too.
- **Symptom:** After `current.clear(); current.extend(stale)`, `put` wrote the stale value. So it did with
  `dict(list(current.items()) + list(stale.items()))`, while the reverse order raised a false `ConflictError`.
- **Cause:** Of two origins for one record, a list always kept the first, whichever had supplied its items.
- **Fix:** An emptied list takes the origin of the items that it receives. In a list of dict entries the later origin wins, as in
  a dict. Letting every stale origin win was rejected: `put(key, get(key) + taken)`, which returns items to a queue, works in
  0.2.0. For the same reason, a record that was read as `[]` does not count as emptied.
- **Test:** `stale_items_that_replace_the_current_ones_conflict`.
- **Cost:** A valid program that popped every item of the current record, and then added an earlier copy, got `ConflictError`.
  Since [B252](B252-refilled-dict-false-conflict.md), only a program that uses none of the current items does.
- **No fix is possible** if the program uses the current items, and removes them after it has added the stale ones.
  `(get(key) + taken)[-limit:]` is a valid update of a bounded queue in 0.2.0, and executes the same operations on the same values.
  Expected failure: `stale_slice_of_a_concatenation_with_the_current_record_conflicts`.
- **Remainder:** Since B252, copying the current list and formatting any current record counted as rereads, although the program
  got no item. So `items = Items(get(key)); items.clear(); items.extend(stale)` lost an update, and so did a stale copy after
  `print(get(key))`. A whole copy of an unused list now defers the reread to the first access to an item, or to the hop that it
  survives. `repr` records none. Tests: `copy_of_the_current_list_is_a_reread_only_if_its_items_are_used`,
  `formatting_the_current_record_is_no_reread`. Cost: such a copy is expanded at its first use, and its hop traverses the state once.
- **Remainder for deques:** A cleared `deque(get(key))` lost an update too. A deque now shares the unused items of the list.
  Test: `deque_of_the_current_list_is_a_reread_only_if_its_items_are_used`.
- **Failed attempt for dicts:** `value = dict(get(key)); value.clear(); value.update(stale.items())` loses an update, as in 0.2.0.
  132db56 made a copy of a dict a provisional reread, which an iteration confirmed and `clear()` revoked. That broke programs that
  work in 0.2.0 ([B383](B383-cleared-source-false-conflict.md), [B388](B388-ordered-dict-third-copy.md)), so it is undone. Counting no
  copy at all gives a false conflict for a copy that is iterated after a hop. Expected failure:
  `stale_entries_that_refill_a_cleared_copy_of_the_current_dict_conflict`.
- [The cases](../decisions/conflict-cases.md) lists what stays open, and why.

## Final resolution

Closed by [the read set](../decisions/vm-read-set.md) unless the program has read the changed record. That case is a contract: `other_value_is_written_after_a_reread_even_if_it_is_stale`. The tests that are named above have been replaced.
