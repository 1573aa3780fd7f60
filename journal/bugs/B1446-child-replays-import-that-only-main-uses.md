# B1446: children failed in an import that only their parent used

- **Found by:** an independent tester. A regression of B1316, never released.
- **Symptom:** A module that read what `main` had configured raised `KeyError` in each child. Another one exhausted the gas of 20,000 children.
- **Cause:** As in B1445.
- **Fix:** A child runs no import of its parent's functions, other than the file of its own function and that file's packages.
- **Other callers of the rule:** An import that wrote a record, read without its own `hop`, or raised an exception that its function caught no longer prevents `map_parallel`.
- **Cost:** See [the decision](../decisions/imports-of-children.md).
- **Tests:** `child_does_not_run_an_import_that_only_its_parent_uses`, and the seeded test of B1445, which bounds the gas of the children.
