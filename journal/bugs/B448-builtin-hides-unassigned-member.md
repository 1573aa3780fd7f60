# B448: `from money import round` bound the builtin during a circular import

- **Found by:** the independent test of the fixes to modules. The fixes of B6 and B387 caused it.
- **Symptom:** The import raised no `ImportError`, so the program used the builtin. `import shop.round as settings` had a false `UnsupportedError`.
- **Cause:** A global holds the builtin of its name until its first assignment, and other files read that.
- **Fix:** A name with one assignment that precedes every read of its file does not get the builtin. The check of an alias accepts the builtin.
- **Tests:** `unassigned_member_with_the_name_of_a_builtin_is_not_that_builtin` and
  `alias_is_the_module_while_that_runs_although_it_has_the_name_of_a_builtin`.
- **Cost:** A function that a circular import calls before that assignment gets `NameError`, where CPython uses the builtin.
- **Remainder:** A name that was assigned in a branch, or several times, still held the builtin for other files. Now no global holds a builtin: a read in its own
  file falls back to it, which also removes the cost above. See [unbound names](../decisions/unbound-names.md). Test: `member_that_a_branch_assigns_is_not_the_builtin_of_its_name`.
