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
  Since [B252](bug-refilled-dict-false-conflict.md), only a program that uses none of the current items does.
- **No fix is possible** if the program uses the current items, and removes them after it has added the stale ones.
  `(get(key) + taken)[-limit:]` is a valid update of a bounded queue in 0.2.0, and executes the same operations on the same values.
  Expected failure: `stale_slice_of_a_concatenation_with_the_current_record_conflicts`.
- **Remainder:** Since B252, copying the current list and formatting any current record counted as rereads, although the program
  got no item. So `items = Items(get(key)); items.clear(); items.extend(stale)` lost an update, and so did a stale copy after
  `print(get(key))`. A whole copy of an unused list now defers the reread to the first access to an item, or to the hop that it
  survives. `repr` records none. Tests: `copy_of_the_current_list_is_a_reread_only_if_its_items_are_used`,
  `formatting_the_current_record_is_no_reread`. Cost: such a copy is expanded at its first use, and its hop traverses the state once.
- **Remainder for dicts and deques:** `value = dict(get(key)); value.clear(); value.update(stale.items())` lost an update too, and so
  did a cleared `deque(get(key))`. A deque now shares the unused items of the list. A copy of a dict is a provisional reread, which
  an iteration confirms and `clear()` revokes. Counting no copy at all was rejected: a copy that is iterated after a hop would give a
  false conflict. Tests: `cleared_copy_of_the_current_dict_is_a_reread_only_if_its_entries_were_used`,
  `deque_of_the_current_list_is_a_reread_only_if_its_items_are_used`. Cost: fields that are read by name from a copy before it is
  cleared are no reread, like those of the record. `OrderedDict(dict)` makes a temporary copy.
- [The cases](conflict-cases.md) lists what stays open, and why.
