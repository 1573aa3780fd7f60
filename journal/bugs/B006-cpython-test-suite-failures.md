# B6: some of CPython's own tests failed other than by `UnsupportedError`

The project's own find. The list of its 38 tests was not kept, so 6,497 test methods of CPython 3.11.7 were turned into programs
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
| A circular import read a constant or function before its assignment | An error: the definitions of such modules stay variables |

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

## The third remainder

| Cause | Now |
|---|---|
| `map(str.__len__, [[1]])` completed, and `list.__repr__ is int.__repr__` was true | As in CPython: a type whose method a program names as a value gets its own copy, which checks the receiver. Every lookup finds that copy, so identities hold. |
| `int.__repr__(True)` was `True` | As in CPython |
| A circular import read a generator with cleanup code before its definition | An error: it reads a variable, which a `for` loop recognizes as that generator |
| A function that a circular import called read a constant or module that its file had not bound yet, and any function read a module whose import had failed | `NameError`: the name stays a constant for the compiler, so `TYPE_CHECKING` works, but the read goes through a variable |

Tests: `test_special_methods_as_values`, and in `unsupported.rs` the two former expected failures,
`function_that_a_circular_import_calls_cannot_read_a_later_name` and `module_is_unbound_after_its_import_has_failed`. Of 1,000 generated
cycles of three modules, 138 had a wrong result before. None has now, and the 420 that matched CPython still do.

Cost: a copied method takes 12 to 14 more gas per call, so `__getattr__ = dict.__getitem__` takes 74 instead of 60. A call of a library
function that a circular file imports after its own modules takes about 5 more.

## The last remainder

- A special method that a program reads from anything but `self`, `super()` or a builtin type's name, or names in a str beside `getattr`, gets a checked
  copy for every builtin type. That had been rejected because it charges each `super().__getitem__`; now only programs with such a read pay.
  `object` gets a copy too, which `BaseException` shares, so `error.__class__.__hash__ is object.__hash__` stays true. A name that is computed at run time gets no copy, which the manual says.
- A submodule that reads a name of its package closes a cycle of imports; see [unbound names](../decisions/unbound-names.md).
- The keys of the memo of `deepcopy` are unspecified: CPython's are addresses, and its manual calls the memo opaque.

Tests: `slots.py`, and three former expected failures in `unsupported.rs`. The case in bytes formatting is [a bug of CPython](../decisions/library-modules.md#testing).
