# B418: `import shop.settings as module` failed in a function that computes the package's `settings`

- **Found by:** the independent test of the language. The fix of B387 caused it.
- **Symptom:** A program that works in 0.2.0 was refused, or ended with `NameError`.
- **Cause:** Every import in a function counted as later than the assignment of the package.
- **Fix:** The alias is the variable only if the package cannot reach its code before the assignment, through any import of any function.
  Otherwise it is the module, with [a check at run time](B387-submodule-alias.md).
- **Test:** `alias_in_a_function_is_the_module_while_the_package_computes_its_variable`.
- **Cost:** If such a function runs after the assignment, the program ends with `UnsupportedError`, or the compiler refuses a member that only the
  variable has. 0.2.0 gives it the module too.
