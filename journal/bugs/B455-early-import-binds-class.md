# B455: an early `from . import settings` binds the class that the package assigns later

- **Found by:** the independent test of the fixes to modules. 0.2.0 has it too.
- **Symptom:** `shop/__init__.py` imports `api`, and then has `from .settings import settings`. In `api.py`, CPython binds the module, and
  meshvm the class or function.
- **Cause:** The import refers to the class or constant at compile time, so no read finds the variable unassigned.
- **Fix:** The import closes a cycle, so it reads the package's variable, and ends with `UnsupportedError` while that is unassigned. A cycle no longer costs what
  [B297](B297-package-counts-as-circular.md) and [B447](B447-alias-stops-closing-generator.md) found; see [unbound names](../decisions/unbound-names.md).
- **Test:** `early_import_from_a_package_is_not_the_class_that_replaces_its_submodule`.
