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

## Still open
Besides the documented differences and limits:
- Introspection of the library: the `__qualname__` and `__slots__` that `dataclass` generates, `repr(MISSING)`, the memo of `deepcopy`.
- Invalid programs that complete: changing a field's `metadata`, `__eq__ = str.__eq__` in a subclass of `int`, and a circular import
  that reads a constant before its assignment (lead L9).
- The `repr` of a container that an item's `__repr__` shows again raises `RecursionError`.

The case in bytes formatting is [a bug of CPython](library-modules.md#testing).
