# B448: `from money import round` bound the builtin during a circular import

- **Found by:** the independent test of the fixes to modules. The fixes of B6 and B387 caused it.
- **Symptom:** The import raised no `ImportError`, so the program used the builtin. `import shop.round as settings` had a false `UnsupportedError`.
- **Cause:** A global holds the builtin of its name until its first assignment, and other files read that.
- **Fix:** A name with one assignment that precedes every read of its file does not get the builtin. The check of an alias accepts the builtin.
- **Tests:** `unassigned_member_with_the_name_of_a_builtin_is_not_that_builtin` and
  `alias_is_the_module_while_that_runs_although_it_has_the_name_of_a_builtin`.
- **Cost:** A function that a circular import calls before that assignment gets `NameError`, where CPython uses the builtin.
- **Open:** A name that is assigned in a branch, or several times, still holds the builtin for other files, as in 0.2.0. No attempt was made: comparing
  with the builtin would refuse `range = range`. Expected failure: `member_that_a_branch_assigns_is_not_the_builtin_of_its_name`.
