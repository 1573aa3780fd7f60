# B455: an early `from . import settings` binds the class that the package assigns later

- **Found by:** the independent test of the fixes to modules. 0.2.0 has it too.
- **Symptom:** `shop/__init__.py` imports `api`, and then has `from .settings import settings`. In `api.py`, CPython binds the module, and
  meshvm the class or function.
- **Cause:** The import refers to the class or constant at compile time, so no read finds the variable unassigned.
- **Open:** No attempt was made. Keeping such a name a variable caused [B447](B447-alias-stops-closing-generator.md), and counting the import as a
  cycle caused [B297](B297-package-counts-as-circular.md).
- **Expected failure:** `early_import_from_a_package_is_not_the_class_that_replaces_its_submodule`.
