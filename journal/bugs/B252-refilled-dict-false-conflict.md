# B252: a drained and refilled dict, OrderedDict or Counter raised a false ConflictError

- **Found by:** the independent test of the fix of B224. The fix of B3 caused it.
- **Symptom:** A value got the entries of a record, was emptied, and got the current entries one by one. `put` raised `ConflictError`.
- **Cause:** The same as in B177, B222 and B224. Items carry no origins, so a value that has received the current record item by
  item cannot be told from one that has not. Each of those fixes guessed it from the order of the operands.
- **Fix:** One rule. The copies that 0.2.0 checks have *direct* origins, which are always checked. All other origins are
  *indirect*, and a reread makes them current: a stop uses an item of the current list, iterates over or copies the current dict,
  or gets an empty or missing record. The hop after it updates those origins, so no read set travels. Removing a value's last item
  drops them. Stale entries that overwrite current ones are a lost update for certain, so their origin becomes direct.
- **Tests:** `value_that_is_refilled_from_the_current_record_does_not_conflict`, `read_that_uses_no_items_leaves_a_copy_stale`.
  6,000 generated programs ran on clusters of 0.2.0 and of this fix. Of those with a reread that 0.2.0 completes, 943 conflicted
  before and 21 do now, all of which overwrite current entries with stale ones. All that conflicted in both earlier builds still do.
- **Cost:** A program that rereads a record and then puts an indirect stale copy overwrites it, as in 0.2.0. In a program with
  `put`, the first reread of a stop scans the words of its state once.
- **Limit:** Reading single fields of the current dict is no reread. Assigning them to `OrderedDict(stale)` leaves its other
  fields stale, so it conflicts like `dict(stale)`.

## Rejected rules

| Rule | Why not |
|---|---|
| Any `get` or `scan` of the record is a reread | `if get(key): put(key, OrderedDict(stale))` would lose an update. |
| Check every `put` against a read set of the program | 0.2.0 promises that a value that the program built itself always overwrites, and its changelog recommends that. |
