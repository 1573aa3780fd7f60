# B387: `import shop.settings as settings` ignored the variable of the package

- **Found by:** the independent test of the fixes to values. 0.2.0 has it too.
- **Symptom:** With `from .settings import settings` in `shop/__init__.py`, the alias was the module. In CPython it is the variable.
- **Cause:** The alias always resolved to the module, but CPython reads it as an attribute of the package.
- **Fix:** If unconditional statements of the package import the submodule and then assign its name, the alias is that variable.
  It stays the module in code that the package may run before the assignment.
- **Test:** `alias_of_a_submodule_is_the_variable_of_its_package_once_that_is_assigned`.
- **Remainder:** If a branch decides between module and variable, the alias stayed the module. A refusal by the compiler would break
  programs that work in 0.2.0. The import now checks the package's variable for [the marker](B345-submodule-does-not-rebind.md) of the module,
  and ends the program with `UnsupportedError` if CPython would bind the variable. Test:
  `alias_of_a_submodule_is_never_the_module_if_a_branch_assigns_the_variable`.
- **Cost:** That error also ends a program that never uses the alias, or only an attribute that module and variable share. Of 1,500 generated
  packages, 7 that matched CPython end that way.
