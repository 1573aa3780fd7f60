# B419: `except ImportError` did not catch a circular import

- **Found by:** the independent test of the language. The fix of B6 caused it.
- **Symptom:** `try: from orders import get_weight` with a fallback ended with `NameError`. It works in 0.2.0.
- **Cause:** The import read the unassigned variable like any other.
- **Fix:** `from M import N` raises `ImportError` for an unassigned variable, and `UnsupportedError` if that hides a submodule. `M.N` raises
  `AttributeError` in a program that names that class, unless `N` is a generator with cleanup code. Otherwise it keeps the `NameError`,
  because the conversion takes gas at every read.
- **Tests:** `circular_import_catches_the_error_of_an_unassigned_name` and `unassigned_variable_that_hides_a_submodule_raises_no_import_error`.
  Of 1,500 generated packages, 93 that work in 0.2.0 had an error before. One still has: it imports a submodule again after the import of its
  package has failed, which CPython does without running that package.
- **Cost:** A few gas for each import of a variable.
