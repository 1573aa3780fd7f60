# B456: `shop.settings.TIMEOUT` raised a false `AttributeError`

- **Found by:** the independent test of the fixes to modules. The fix of B419 caused it.
- **Symptom:** A program caught the error and used its default, where CPython reads the submodule or calls the module's `__getattr__`.
- **Cause:** Every unassigned variable of a module counted as missing.
- **Fix:** If the module has a submodule of that name or a `__getattr__`, the read ends the program with `UnsupportedError`. 0.2.0 raises `NameError`.
- **Test:** `unassigned_member_that_cpython_finds_elsewhere_raises_no_catchable_error`.
