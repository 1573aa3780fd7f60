# Names that may be unbound

The compiler resolves modules and constants once, and CPython looks them up at every read. B6, B345, B448 and B455 were programs that got a value where CPython has
none yet, or another one.

| Option | Outcome |
|---|---|
| Module objects at run time | Not built. It replaces about 700 lines, and loses the compile errors for members and the folding across files. |
| Refuse each pattern | Not built, except for B345. It refuses programs that work, such as `range = range`. |
| Count every import of a file's own package as a cycle | B297: ordinary packages lost their constants. |
| **Keep the name constant, and check at run time where the order is uncertain** | Built |

- A file's own package closes a cycle only if the file reads a name that the package binds (`import_graph.rs`).
- A cycle costs only its checks. Its definitions stay constants, and an import from it checks a variable and then binds the constant.
- No global holds a builtin. A read in the same file falls back to it, so other files find the variable unassigned.
- A submodule sets a flag when it has run, if some path reads it without an import that certainly precedes that read (`lower/unbound.rs`).

`generate_imports.py` compares random packages with CPython. Of 6,000 seeds, 4,584 compiled, and 4 of those differed other than by `UnsupportedError`. One, a generator with a
builtin's name, is now refused. The other three import a package again after its import has failed, and raise another error than CPython, which runs it in a new
module object without its earlier submodules. The manual lists that difference: a refusal would also end the programs whose second import succeeds.
