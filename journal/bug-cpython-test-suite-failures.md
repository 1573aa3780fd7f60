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

## The second remainder

| Cause | Now |
|---|---|
| `__eq__ = str.__eq__` in a subclass of `int`, and `str.__len__([])`, completed; `object.__eq__` and `object.__hash__` used a wrapped value. One library function is that method of all builtin types. | As in CPython: the compiler passes the named type to a check |
| An enum ignored its own `__str__ = str.__str__` | As in CPython |
| The `repr` of a container that an item's `__repr__` shows again raised `RecursionError` | As in CPython: the call of `__repr__` gets the enclosing containers |
| A circular import read an imported name, or a constant beside a generator with cleanup code, before its assignment | An error: other files of a cycle read a variable, and the module itself keeps the constant |
| The memo of `deepcopy` was not empty before the first copy | As in CPython |

Tests: `unsupported.rs`, whose four expected failures now pass, and `subclass_protocols.py`. Cost: a call such as `dict.__setitem__(self, key, value)`
takes one more frame, and each object with `__repr__` in a container one tuple.

## Still open
- A special method that is reached without naming its type in a call without `*` or in an assignment of a class body, as in `key=str.__len__`, accepts
  another builtin type. A function for each type would fix it, but `enum` and `total_ordering` compare these functions by identity, and a
  wrapper at every read would make `cls.__hash__ is str.__hash__` false. Expected failure: `special_method_that_is_passed_as_a_value_rejects_another_type`.
- A circular import can read a generator with cleanup code early, because a `for` loop closes it only if its function is constant. So can a function
  of the module that such an import calls read an imported name: making those variables refused valid uses of `TYPE_CHECKING`.
  Expected failure: `circular_import_cannot_read_a_generator_with_cleanup_code_before_its_definition`.
- A nonempty memo of `deepcopy` has other keys. No fix is possible: CPython's are addresses, and its manual calls the memo opaque. It is the
  program's own dict, so reading it cannot be refused either. Expected failure: `memo_of_deepcopy_has_a_key_for_each_copied_list`.

The case in bytes formatting is [a bug of CPython](library-modules.md#testing).
