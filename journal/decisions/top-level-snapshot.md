# Running the top level once

## Problem

Each program ran its top level and carried the result. `workload/shapes/rate_table.py`, with a module-level dict of
20,000 rates, had an image of 946,840 bytes. Classes are heap objects too: a dataclass, an enum and a `Counter` added
7 KB to every image.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Fold literals into constants | It misses comprehensions, `json.loads` and classes, and a module-level dict may be changed. |
| Each node runs the top level | Modules stay small. But images refer to offsets in the result, so a later VM would have to rebuild it bit for bit or lose every program in flight. A resume would also have to wait for user code. |
| The compiler runs it and appends the heap to the module | The stored bytes survive upgrades, and a node only decompresses them. Modules grow by the compressed heap. |

## Decision

The compiler runs the entry point up to the first instruction that reads the request, for at most 100 million gas. A top
level that hops, prints or raises gets no snapshot. The snapshot's gas is still charged, so budgets mean what they did.

The write barrier lists the words of the snapshot that a program overwrites. They travel in the root area, at 16 bytes
each, and are reverted after the stop, so the next stop copies nothing. Heaps that start with 64 KiB or more return to
their module, so that alternating jobs do not copy them either.

| `rate-table`, per stop | `4107210` | With the snapshot |
|---|---|---|
| Image | 946,840 bytes | 384 |
| The VM alone, best of five alternating runs | 281 µs | 1.8 µs |
| CPU of four nodes, three alternating runs of only 60 programs | 1,844, 2,199, 2,416 µs | 208, 208, 190 µs |

A program that adds a key to a large table resizes it, and then carries its entries. One that overwrites every item
carries twice as many bytes for them as before.
