# B5: programs completed with another value than CPython's

Found by the independent test of the language, with 17 small programs.

| Case | Cause | Now |
|---|---|---|
| `x is date.max` | Each read allocated | The constants carry a mark, which `time()` lacks although it equals `time.min` |
| `value.tzinfo is zone` | A datetime stores only the offset | `UnsupportedError` for equal fixed offsets other than UTC |
| `GREATER = operator.gt` in an enum | Every function was taken for a method | The VM's rule for methods decides |
| `dict(generator)`, `\|=`, unpacking, `issuperset`, `intersection`, `extend`, `update` | All items were collected first | Item by item, stopping where CPython does |
| `hash(-1)` and large ints as an instance's hash | The reduced hash had another position than the int | Such a hash encodes the position, as that of a str does |
| `json.dumps`, `copy` and `deepcopy` of a subclass | Overridden methods were ignored | They are called; as a record or result, `UnsupportedError` |
| `vars(deque())` | No `__slots__` | `deque` and `defaultdict` have them |
| A field inside `if`; an alias of `ClassVar` | Only direct statements and literal names counted | `UnsupportedError`; resolved |
| A class body's loop that reads and then assigns a name | Names resolve in source order | Refused |
| `a < b < c`; `raise error from None` | Converted to bool; `None` was taken for no cause | As in CPython |
| `re.sub` with a `partial`; `group(IntEnum)`; `timedelta` with a large int; the exponent of an underflowed `exp` | Missing cases | As in CPython |
| `coding: latin-1` with other than ASCII; a negative `dst()`; `date.isoformat(a_datetime)` | Ignored; the compiled database swaps the seasons; no inheritance | Refused |

States of 0.2.0 hold the earlier hashes, so changing `hash` for all programs would have lost their keys. The class runtime now
registers `revision:2`, and a module without it keeps its hashes and its conversion to JSON. Chained comparisons and `from None`
compile differently only in a program that mentions a comparison method or `__cause__`.

Tests: `partial_iteration.py`, `subclass_protocols.py`, `refusals.rs` and the VM's `unsupported.rs`.

Cost: `dict(generator)` runs as bytecode, and a program that names `dict` contains that function.
