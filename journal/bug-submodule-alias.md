# B387: `import shop.settings as settings` ignored the variable of the package

- **Found by:** the independent test of the fixes to values. 0.2.0 has it too.
- **Symptom:** With `from .settings import settings` in `shop/__init__.py`, the alias was the module. In CPython it is the variable.
- **Cause:** The alias always resolved to the module, but CPython reads it as an attribute of the package.
- **Fix:** If unconditional statements of the package import the submodule and then assign its name, the alias is that variable.
  It stays the module in a top level that the package runs before the assignment.
- **Test:** `alias_of_a_submodule_is_the_variable_of_its_package_once_that_is_assigned`.
- **Open:** If a branch decides between module and variable, the compiler cannot know the result, and no variable can hold a
  module. A refusal would break programs that work in 0.2.0, so the alias stays the module. Expected failure:
  `alias_of_a_submodule_is_the_variable_that_its_package_assigns_conditionally`.
