# When `put` conflicts: the cases

[The read set](vm-read-set.md) has since replaced the indirect origins and the tracking in `meshvm.testing`.

The fixes of B3 alternated between lost updates and false conflicts. A change must keep every row of these tables; `copies.rs` and
`conflicts.rs` of the VM's tests have them all. `stale` is from an earlier stop, `copy` is an indirect copy of it, such as `[*stale]`
or `OrderedDict(stale)`, and the record has changed since.

| Before `put` | Outcome | Bug |
|---|---|---|
| Any whole copy of `stale`, also merged from up to 4,096 records, within the limits of [a state](../bugs/B385-B386-grouped-origins.md) and [a stop](../bugs/B397-merge-budget-loses-small-values.md) | Conflict | B3, B181 |
| `stale + get(key)`; `[9] + get(key)[:0] + stale` | Conflict | B179, B269 |
| The current list, or an unused copy or `deque` of it, is cleared and extended with `stale` | Conflict | B179 |
| `copy`, after a test, `len`, `print` or `repr` of the current record, or a read of its fields, also before a hop | Conflict | B179, B252, B355 |
| Stale entries overwrite current ones; `stale` gets only some current entries, also after a `del` in that stop | Conflict | B179, B298, B351 |
| `get(key) + stale`; stale entries that share no key with the current ones | Written | B179, B300 |
| The current dict, updated with a sum of itself and `copy` | Written | B427 |
| `copy`, after a use of the current items, or after it has lost its last item | Written | B177, B224, B252 |
| `copy`, after `get` or `scan` has found the record empty or missing, in any stop | Written | B294 |
| `copy`, if the only change is a `put` of `list(copy)` or of `{**get(key), **copy}` | Written | B293 |

## Undecidable cases

Items carry no origins, and a small int has no identity. Each lost update below executes the operations of a program that 0.2.0's manual
allows: "a value that the program built itself always overwrites", and "`get` the record in the stop that writes it". The VM follows that manual.

| Lost update, with an expected failure | Valid program with the same operations |
|---|---|
| `[item for item in stale]` | The documented way to overwrite on purpose |
| `(get(key) + stale)[1:]` | Returning items to a bounded queue |
| `value = get(key); value.pop(); value[:0] = stale` | Consuming the current item and returning the taken ones. A test of B252 requires that this very statement is written. |
| `copy.append(copy.pop())` with one item | Draining a work list, and adding a computed item that equals the last one |
| `OrderedDict(stale)` after `list(get(key))` | `for name in list(get(key)): value[name] = 0`, where `value` has those keys already |
| `OrderedDict(stale)` after an unused copy of the current dict, also a cleared one | Assigning every field from that copy by name, or from its items after a hop |

## Comparison

6,000 generated programs ran on clusters of 0.2.0, and before and after the fixes to the remainders of B179, B293 and B294. 85 changed:
75 to the result of 0.2.0, and 10 to a conflict for a stale copy after `print(get(key))` or an unused copy of the current list.

4,000 generated programs ran on clusters before and after B351, B355 and the remainder of B179 for dicts and deques. 27 changed, each
with a new conflict after a removed field, a cleared copy of the current dict or an unused deque. The part for dicts is undone (B383).
