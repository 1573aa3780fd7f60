# B345: importing a submodule did not rebind its package's variable of that name

- **Found by:** the independent test of files and clients. 0.2.0 has it too.
- **Symptom:** With `rates = None` in `shop/__init__.py`, `shop.rates` stayed `None` after `import shop.rates`. In CPython it
  is the module.
- **Cause:** Modules are resolved at compile time, and the name of the package took precedence.
- **Fix:** Such an import is a compile error, because no variable can hold a module. It is accepted if the package assigns
  the name after its top level has imported the submodule, also indirectly, as in `from .quote import quote`.
- **Test:** `import_that_would_rebind_a_name_of_its_package_is_refused`.
- **Cost:** The import is also refused if the program never reads the name afterwards, or if the package imports the
  submodule only through a call. An import in a branch that is not taken counts as executed.
