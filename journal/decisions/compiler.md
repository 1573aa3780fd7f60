# The compiler

## Problem
An accepted program must give CPython 3.11's answer or a clear error, `hop()` must be able to suspend any call, and the
code should be fast and leave little state to carry. No source file may crash the process that compiles it.

## Structure
Syntax tree (ruff_python_parser) → a tree with resolved names (`ir.rs`) → register bytecode. Generating code straight
from the syntax tree was rejected without building it: whether a variable needs a cell is known only after its whole
function has been read, and comprehensions and inlined builtins are much shorter as tree rewrites than as instruction
sequences.

Native functions never call bytecode. Builtins that take a callable or consume a generator lazily are written in
Python (`prelude.py`) and linked when the program names them. `reconcile.py` compiles in 0.13 ms to 1,163 bytes; a
475 KB file takes 73 ms.

A `finally` block is emitted once, and each exit stores a code that is dispatched after it. Copying the block to each
exit, as CPython does, grows exponentially with nesting.

## What each optimization gains
Each row compares two sources that differ only in whether the optimization applies (for example `sum(...)` against
`total = sum; total(...)`). Release build, 7 alternating runs, median (range) in ms, on a 32-core machine shared with
other jobs at a load of 35.

| Optimization | Loop | With | Without | Gas with / without |
|---|---|---|---|---|
| Inlining `sum(generator)` | 200,000 sums over 16 dicts | 128 (122-139) | 333 (316-341) | 39 M / 109 M |
| Module-level constants and functions as operands | 3 M calls | 121 (102-137) | 128 (113-137) | 36 M / 48 M |
| Capture by value instead of a cell | 3 M closure calls | 111 (105-142) | 135 (114-139) | 36 M / 45 M |
| Definite assignment instead of checking each read | 5 M iterations | 26 (26-29) | 32 (32-34) | 15 M / 25 M |
| Testing a `while` condition at the bottom | 10 M iterations | 45, 50, 45 | 45, 48, 47 | equal |

The time gained by the second and third rows is within the noise; they are kept for their gas, and the second also
for the state (200 instead of 240 bytes with three globals). The last row, measured with two builds, was a wrong guess
and was removed.

A global is treated as a constant only if no earlier top-level statement can read it, directly or through calls.
Otherwise a program that raises `NameError` in CPython would return a value.

## Hostile source
- The parser grows its own stack, but dropping a deep tree recurses. A token pass refuses deep input before parsing
  (500 KB of `(`, `+a`, `.a` or `f'{` in 1 to 3 ms), the tree is then limited to depth 400, and compilation runs on a
  stack sized by the source, which covers shapes that the token pass does not see (`a()()()...`, 40 ms).
- Propagating every module-level constant was quadratic, because each use hashes it: a 4,000-item tuple used 200,000
  times took 5.5 s. With a bound on the size of a propagated constant it takes 82 ms.
- The slowest remaining input found is a chain of 20,000 exception classes: 1.6 s.

## Testing
`tests/differential` runs each case under CPython with the semantics of `workload/check_run.py`, and twice under the VM:
on a new machine at every hop, and in slices of 37 gas.

- 50,000 random programs gave 2 differences. In both, a callback changed the list that was being sorted or assigned to,
  which Python leaves to the implementation; the generator no longer produces that, and the manual lists it. An earlier
  version of the generator could loop forever under CPython, through `max(items, key=f)` with an `f` that appends.
- 88,000 random operations on builtin types gave one wrong answer (`{1}.intersection([True])` kept `1`), and showed that
  `isinstance(x, int | None)` did not work. The compiler now rewrites that union to a tuple.
- Eight bugs were planted one at a time. The written cases caught all eight. 300 random programs caught only three
  (wrong merge of bound variables, `del` ignored, wrong exit after `finally`), so the generator does not replace the
  written cases; it has since gained templates for `:=` aliasing, swaps and calls of closures.

## Not done
`yield` in user functions needs little more than removing its refusal, since the prelude uses it. It stays refused
because an abandoned generator runs no `finally`, while CPython runs it when the generator is collected.
