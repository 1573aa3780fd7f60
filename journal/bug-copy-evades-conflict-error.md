# B3: copies of a stale record overwrote a committed change

Found by the independent test of the language; the limit of four merged records was the project's own find (K8).
`put(key, stale[::-1])`, `items += stale`, `OrderedDict(stale)` and others raised no `ConflictError`.

## Cause
Only some operations passed origins on. A list had room for one origin, and only if it was created with it. A dict kept four.

## Fix
Every operation that builds or extends a dict or list from a whole container, its `items()` or its iterator passes all origins on.
A list that gets origins later keeps them in a body behind its storage field. A third field in every list would have enlarged
all states, and missed the lists of programs in flight. The origins after the first are an immutable hash trie, because a flat
list makes `merged = merged | record` quadratic. The earlier layout is a valid list of tries.

`Counter` arithmetic and `deque` keep the origins of two operands only: `totals.update(record)` is how programs aggregate, and
must not carry a read set. Values that are built item by item, or pass through a tuple, have no origin.

## Test
`copies.rs` of the VM. 41 of its 44 kinds of copy did not conflict before, and neither did a merge of 100 records.
Expected failures: `value_that_is_built_item_by_item_from_a_stale_record_conflicts` and
`sum_of_counters_is_checked_against_its_third_record`.

## Cost
A value carries about 46 bytes for each distinct record that it was merged from,
[up to a limit](bug-origins-fill-state.md). `clear()` drops all origins but the first.
