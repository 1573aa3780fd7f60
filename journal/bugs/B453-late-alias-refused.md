# B453: `import shop.settings as settings` in a function is refused although it runs after the assignment

- **Found by:** the independent test of the fixes to modules. 0.2.0 refuses it too.
- **Symptom:** The compiler says that the module has no member `timeout`, where CPython binds the package's variable.
- **Cause:** The package imports the function's file before the assignment, so the function may run at either time.
- **Failed attempt:** Choosing the variable for every import in a function was [B418](B418-alias-before-reassignment.md), which broke programs
  that work in 0.2.0. The manual lists the refusal, and `from shop import settings` works.
- **Test of the refusal:** `alias_in_a_function_that_may_run_before_the_assignment_is_refused`.
