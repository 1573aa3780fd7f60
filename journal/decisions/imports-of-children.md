# A child repeats only the imports that it needs, and checks their results

## Problem

`map_parallel` must give the result of a loop or an explicit error, and programs that worked must keep working. A top level that a function imports can change another file (B1316), and can depend on what a function has done before it (B1445, B1446).

## Options

| Design | Result |
|---|---|
| Run only the function's file (VM version 1), with or without its packages | Misses a plugin that registers itself. |
| Replay all imports before the function | The first fix of B1316. It lost the configuration that preceded an import, and charged each child for unused modules. |
| Refuse each import that changes another file | Whether such a program runs would depend on whether the compiler has moved the import into the snapshot. |
| Find those changes in the bytecode | Cannot tell a read of a shared dict from a write, nor follow an alias. |
| Find them with the write barrier | Decoding, packing and collections also write, and a top level may hop. |
| **Compare digests of the globals' content** | Chosen. |

The parent hashes the globals that an import can access, before and after it. A child replays the imports that have changed one, and its function's file and packages. It runs any other file when it imports it.
Either way it compares the digests of the file's globals, and of those that the import has changed, with its parent's. The static search for the imports of the child's code only selects the order. If it misses one, the digests still decide.

A first version hashed an imported name such as `from settings import VALUES` by its content, and so refused a child after any change that `main` had made to that dict. Such a name now counts by its source.
It also replayed every import of the child's code that preceded a plugin, and the seeded test found B1445 again in that case. Now the import must use a global that the plugin changes.

## Costs and limits

- The parent pays about 2 gas for each value and 8 for each object that an import can access, twice, and that decodes the records among them. A child pays that once for the globals of each file that it repeats, and for those that the file changes.
- A child that is not known to call `map_parallel` hashes nothing for a file that only it imports.
- An import that changes another file runs in every child, even if the child uses nothing of it. If a function has also changed that global, the program ends with `UnsupportedError`. Filling a `functools.cache` of another file is such a change.
