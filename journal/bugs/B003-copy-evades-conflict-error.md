# B3: copies of a stale record overwrote a committed change

Found by the independent test of the language; the limit of four merged records was the project's own find.
`put(key, stale[::-1])`, `items += stale`, `OrderedDict(stale)` and others raised no `ConflictError`.

## Cause
Only some operations passed origins on. A list had room for one origin, and only if it was created with it. A dict kept four.

## Fix
Every operation that builds or extends a dict or list from a whole container, its `items()` or its iterator passes all origins on.
A list that gets origins later keeps them in a body behind its storage field. A third field in every list would have enlarged
all states, and missed the lists of programs in flight. The origins after the first are an immutable hash trie, because a flat
list makes `merged = merged | record` quadratic. The earlier layout is a valid list of tries.

`Counter` arithmetic and `deque` at first kept two origins, and now keep as many as other values.
[Rereads](B252-refilled-dict-false-conflict.md) end the checks that 0.2.0 did not make.

No fix is possible for values that are built item by item, or pass through a tuple. 0.2.0 promises that "a value that the program
built itself always overwrites", and names that as the way to overwrite on purpose. So the same program is a lost update or valid,
depending only on its intent. The second reading confirms this, as long as 0.2.0's programs must keep working.

[The cases](../decisions/conflict-cases.md) has the argument for the checks that the fix of B252 has ended.

## Test
`copies.rs` of the VM. 41 of its 44 kinds of copy did not conflict before, and neither did a merge of 100 records.
`sum_of_counters_is_checked_against_its_third_record`. Expected failure:
`value_that_is_built_item_by_item_from_a_stale_record_conflicts`.

## Cost
A value carries about 46 bytes for each distinct record that it was merged from,
[up to the limit of the state](B181-origins-fill-state.md). `clear()` drops all origins but the first.

## Final resolution

Closed by [the read set](../decisions/vm-read-set.md), however the value was computed. Tests: `put_after_a_change_conflicts_however_the_value_was_computed`, `random_interleavings.rs`. The tests that are named above have been replaced.
