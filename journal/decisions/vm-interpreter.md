# VM: the interpreter

## Problem

The interpreter has to count gas exactly, suspend in any call, survive any bytes as its state, and still beat CPython 3.11.

## Decision

The bytecode is small and generic, and one function defines each instruction. The loader adds a parallel array of
specialized operations. An operation handles common operand types, and otherwise defers to the instruction at the same
address. So fast paths define no semantics, and addresses in images and line tables never need translation.

Native functions never call bytecode. One that meets a generator or a `key` fails without an effect. The VM then calls the
compiler's prelude version, or runs the generator into a buffer and repeats the instruction. Buffering alone would be
simpler, but `seen.extend(x for x in items if x not in seen)` and `any(...)` depend on laziness.

There is no `unsafe`. Fast paths address registers with one byte in a 256-slot window, which removes those bounds checks.

## Measurements

`cargo bench -p meshvm-vm --bench vm`, on a 32-core AMD EPYC VM with a load average of 40 to 65 from other jobs. Absolute
times varied by 2x between runs, so the table gives CPython's time divided by ours, from alternating runs (the best of five
each). The last column is two such runs.

| Program | First version | Without fast paths | Now |
|---|---|---|---|
| Integer arithmetic | 6.8 | 1.0 | 7.5, 8.3 |
| Float arithmetic | 2.2 | | 1.8, 2.3 |
| Recursive calls | 0.8 | 0.3 | 1.9, 2.2 |
| Dict updates | 2.1 | | 1.7, 2.5 |
| Sieve | 1.1 | 0.5 | 1.6, 1.9 |
| Building small objects | 1.0 | | 1.2, 1.6 |
| Strs | 1.9 | | 1.8, 2.1 |
| Generators | 1.0 | | 1.3, 1.7 |
| Builtin calls | 1.0 | | 1.3, 1.5 |
| Sorting | 0.9 | | 2.1, 2.2 |
| Scan and read 2 fields; CPython uses `json.loads` | 27 | | 25, 28 |
| Read 2 fields again; CPython has dicts already | 0.9 | | 1.2, 2.1 |

Without fast paths, a stop of `reconcile.py` takes 4.9 to 5.1 µs instead of 3.0 µs.

What closed the gaps of the first version:

| Change | Programs that it affects |
|---|---|
| Calls of constant functions missed the fast path, because the pattern for `len` matched them first | Recursive calls |
| A fast path for storing a constant in a list | Sieve |
| Native calls and generic instructions run without leaving the inner loop | Builtin calls, objects, generators |
| Tuples that differ in a leading int are compared without the generic comparison | Sorting |

These were made in two steps, and the machine was too noisy to separate them further. Instruction counts (callgrind) are
exact: a shorter search loop for encoded records cut lookups from 10,285 to 8,653 instructions per stop of `reconcile.py`.
With no UTF-8 validation of short ASCII keys in `put`, the whole stop went from 44,671 to 41,731.

## What is left

- Reading the same records repeatedly is not reliably twice as fast as CPython with decoded dicts. Each lookup searches the
  encoding again, for about 190 instructions. The 2.1 above came from a slow CPython run; other runs gave 0.9 to 1.2.
  Decoding after several lookups was not built, because the workloads read each record once or twice per stop.
- All operations share one dispatch branch. Threaded dispatch needs guaranteed tail calls, and was not tried.
