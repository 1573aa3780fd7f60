# Classes, special methods and the library in Python

## Problem
`sorted`, a dict lookup or `repr` must call `__lt__`, `__hash__` or `__repr__`, and such a method may hop. Native frames
cannot be part of a state. Programs without classes should not pay for them, and no program should carry its classes.

## Calling a special method from native code

| Option | Outcome |
|---|---|
| A nested interpreter inside the native function | Not built. No hop, collection or end of a slice could happen in the method. |
| Every container operation in Python once a program has a class | Not built. One `Counter` would slow down all dicts of the program. |
| Replay: fail without an effect, make the call in bytecode, run again with the results | Kept where an operation needs few results. It repeats the native work for each result, so alone it is quadratic. |
| Replace the operation with a Python function at the first special method | Kept for operations on whole containers. |

`repr` asks for all results in one pass. A test checks for 14 operations that 8 times the items cost under 9 times the
gas. Two things made replay possible: an instance stores the result of its last `__hash__`, so a dict grows without
bytecode, and the iterators among a builtin's arguments are saved before the call and rewound afterwards.

A subclass of `dict` or `str` wraps the builtin value. A builtin that stores an argument never raises `TypeError` for
it, so the VM unwraps the arguments only after such an error, and calls the builtin again.

## Classes are heap objects
Classes as constants of the bytecode would have needed `dataclass` and `Enum` inside the compiler, and a second
representation for classes that functions create. Instead the top level builds them, and its snapshot keeps them out of
the state. A program with one data class, one enum and a `Counter` has an image of 7,416 bytes without the snapshot and
472 with it; an empty program has 168. The rest is the slots of its globals. Its bytecode has 58 KB.

## Abandoned generators
CPython runs a generator's `finally` when its last reference goes away, and the VM counts no references. Running it at
a collection would make results depend on the collector, and never running it gives another answer silently. So a `for`
loop closes a generator that only it can refer to, and any other that is left inside cleanup code ends the program.

## Checking against CPython's own tests
2,192 test methods of CPython 3.11.7's test suite were turned into programs; they are not part of the project.

| Result | First run | After the corrections |
|---|---|---|
| Pass | 1,178 | 1,218 |
| Refused by the compiler | 807 | 800 |
| `UnsupportedError` or another failure | 207 | 136 and 38 |

The 38 fake `__bases__`, change a container from `__eq__`, or inspect identities, private attributes and `repr`s.

## Speed
Machine instructions of programs without classes, counted by callgrind, against the commit before classes. Timings on
the shared machine varied by a factor of 2 and showed nothing. The gas of `reconcile.py` is unchanged.

| Program | First version | Now |
|---|---|---|
| arithmetic, recursion, strings | +2% to +3% | the same |
| builtins | +4.6% | the same |
| dict; objects | +6.1%; +4.3% | +5.7%; +3.0% |
| generators | +8.5% | -1.7%, by inlining their resumption |
| sort | -1.3% | the same |

A second copy of the inner loop and of the dict search, without the cases for instances, gained 1% on arithmetic and
lost 2% on objects. It was dropped.

Programs with classes, from `cargo bench -p meshvm-vm`, as a share of CPython's speed in two runs at a load of 20 to 50:

| Program | Speed |
|---|---|
| Attributes and method calls | 0.4 to 0.7; 0.1 before they were operations of the inner loop |
| `Counter` and `defaultdict` | 1.5 to 2.2 |
| Properties and operators; enums and named tuples | 0.3 to 0.4 |
| Hashing and sorting data classes; `heapq` and `deque` | 0.1 to 0.2 |

CPython has the last two rows in C or in generated code. Native versions were not tried.
