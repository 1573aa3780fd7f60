# B447: an alias of a submodule kept `for` from closing the package's generator of that name

- **Found by:** the independent test of the fixes to modules. The fix of B418 caused it.
- **Symptom:** With `import shop.rows as source` in any file, a loop that left `shop.rows()` early ended with `UnsupportedError`.
- **Cause:** The name stayed a variable for the check of the alias, and a loop closes only a constant function.
- **Fix:** The name is a constant again, and only the check reads the variable. It costs nothing.
- **Test:** `loop_closes_the_generator_of_a_package_whose_module_has_an_alias`.
