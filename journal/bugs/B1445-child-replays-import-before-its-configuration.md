# B1445: a child replayed an import without the configuration that preceded it

- **Found by:** an independent tester. A regression of B1316, never released.
- **Symptom:** A function set `settings.VALUES` and then imported `tariff`, whose top level read it. After one call in the parent, the children returned 100 instead of 120.
- **Cause:** A child ran all imports of its parent's functions before its own function, and compared only the records that they read.
- **Fix:** A child runs such a file only when its code imports it. A first fix, with digests of the globals, caused B1451 ([decision](../decisions/imports-of-children.md)).
- **Other callers of the rule:** Grandchildren, and `meshvm.testing`.
- **Cost:** See the decision.
- **Tests:** `child_runs_an_import_after_the_configuration_that_precedes_it`, `child_gives_the_result_of_a_new_program_or_an_explicit_error` and `test_child_runs_only_its_own_imports_as_on_a_cluster`.
