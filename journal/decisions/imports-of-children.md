# A child imports the file of its function, and repeats no other import of its parent's functions

## Problem

A child ran the file of its function without that file's packages (B1316). More generally, a file that a function imports can change another file, and a loop sees that change.
But such a file can also depend on what a function has done before the import, which no child sees. Programs that worked must keep working.

## Options

| Design | Result |
|---|---|
| Run only the function's file (VM version 1) | Misses the `__init__.py` of its packages. |
| Replay all imports of the parent's functions (91f9a0c6) | Failed. It lost the configuration that preceded an import (B1445), and children failed in, or paid for, files that only the parent uses (B1446). |
| Replay the imports that have changed another file, and compare digests of the globals (da79b7cb) | Failed. A tester found seven regressions, three of them silent wrong answers (B1451). |
| Refuse each import that changes another file | Not built. The bytecode cannot tell a read of a shared dict from a write, and decoding, packing and collections also pass the write barrier. |
| Copy the parent's globals | Not built. The manual excludes it, and each child would carry them. |
| **Import the function's file as Python would, with its packages first** | Chosen. |

The wrong guess behind both failed designs was that an import can be separated from the function that runs it. A replay moves the import before that function's other statements.
The digests were meant to detect when that matters. But a digest that covers everything refuses harmless caches and costs gas and memory, and each exception to it hid a real difference.

The chosen rule depends only on the path of the function's file. A child behaves like a new program that imports the function and calls it, which is what the seeded test compares.

## Costs and limits

- A child does not see what a file that a function of its parent has imported has changed in another file. That differs from a loop, as any other change by a function does, and as in VM version 1.
- A package runs before the child's function can configure it. VM version 1 gave such a program the values of a loop ([B1580](../bugs/B1580-child-runs-its-package-before-its-configuration.md)).
- The compiler moves the imports at the very start of `main` into the snapshot if it can make one, and children then see their changes. That stays open.
  The VM cannot tell those imports from later ones without a new analysis of the bytecode. A change of the compiler would alter the results and the gas of VM version 1, and would not reach stored jobs.
- A file that a function of the parent has imported reads its records anew in a child, and nothing compares them with the parent's. That holds for the function's own file too.
