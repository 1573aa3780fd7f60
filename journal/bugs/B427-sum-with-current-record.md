# B427: a false `ConflictError` after updating the current record with a sum that includes it

- **Found by:** the independent test of the language. It is a regression of the fix of B179.
- **Symptom:** `current.update(Counter(current) + ordered)` and its `put` conflicted if `ordered` came from an earlier stop's
  read. 0.2.0 writes the right value.
- **Cause:** Of two origins of one record, a sum kept the older. Stale entries that overwrite current ones always conflict.
- **Fix:** A sum of dicts keeps the origin of the current stop. Lists keep the older one: the same rule for them lost five
  updates of `stale_list_behind_a_prefix_conflicts`.
- **Test:** `sum_with_the_current_record_updates_it_without_a_conflict`.

## Remainder

A stale `OrderedDict` whose fields are all assigned from the current record still conflicts after `current.update(copy)`. Assignments carry no
origins, so only the reread distinguishes it from a stale copy, and `{**current, **stale}` has that reread too.
`stale_copy_that_is_refilled_item_by_item_updates_the_current_record` is expected to fail.

## Final resolution

Closed by [the read set](../decisions/vm-read-set.md): an `OrderedDict` has no ETag. Test: `value_that_receives_the_current_items_does_not_conflict`. The tests that are named above have been replaced.
