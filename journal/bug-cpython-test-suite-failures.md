# B6: some of CPython's own tests failed other than by `UnsupportedError`

The project's own find (K16). The list of its 38 tests was not kept, so 6,497 test methods of CPython 3.11.7 were turned into programs
anew. 1,981 passed, and 61 that pass under CPython failed without a refusal.

| Cause | Now |
|---|---|
| `math.floor`, `ceil` and `trunc` ignored the methods of a float subclass; `int`, `float` and `math` preferred `__index__` to the value | As in CPython |
| `log10` and `log2` of a large int, a set subclass `in` a set, and `group` with `__index__` raised a catchable error | As in CPython |
| An invalid `__cause__`, `__format__` argument or enum name raised nothing; `copy(slice)` | As in CPython |
| `bool.from_bytes` gave an int; `__mro_entries__` raised `TypeError` | `UnsupportedError` |

The first row and `bool.from_bytes` were silently wrong values. Tests: `subclass_protocols.py`, and the VM's `unsupported.rs`.
The fixes cost nothing.

## The remainder

| Cause | Now |
|---|---|
| The names of the methods, and the `__slots__`, that `dataclass` generates; `repr(MISSING)` | As in CPython |
| A field's `metadata` could be changed | `UnsupportedError` |
| A circular import read a constant or function before its assignment (lead L9) | An error: the definitions of such modules stay variables |

Tests: `unsupported.rs`. Cost: modules in a cycle of imports get no constant folding across statements.

## Still open
- `__eq__ = str.__eq__` in a subclass of `int` completes. One library function is that method of all builtin types, so it does not
  know its owner. Expected failure: `special_method_of_a_builtin_type_rejects_another_type`.
- A module in a cycle keeps its imported names as constants: making them variables refused valid uses of `TYPE_CHECKING`. It keeps all
  constants if it has a generator with cleanup code, which a `for` loop closes only if its function is constant.
  Expected failure: `circular_import_cannot_read_an_imported_name_before_its_import`.
- The memo of `deepcopy` has other keys. CPython's are addresses, and its manual calls the memo opaque.
  Expected failure: `memo_of_deepcopy_stays_empty_for_an_immutable_value`.
- The `repr` of a container that an item's `__repr__` shows again raises `RecursionError`.
  Expected failure: `repr_abbreviates_a_container_that_its_item_shows_again`.

The case in bytes formatting is [a bug of CPython](library-modules.md#testing).
