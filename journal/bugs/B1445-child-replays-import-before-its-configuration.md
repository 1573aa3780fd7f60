# B1445: a child replayed an import without the configuration that preceded it

- **Found by:** an independent tester. A regression of B1316, never released.
- **Symptom:** A function set `settings.VALUES` and then imported `tariff`, whose top level read it. After one call in the parent, the children returned 100 instead of 120.
- **Cause:** A child ran all imports of its parent's functions before its own function, and compared only the records that they read.
- **Fix:** A child runs such a file when it imports it, and compares the digest of the file's globals with its parent's ([decision](../decisions/imports-of-children.md)).
- **Other callers of the rule:** The imports that still run before the function, the globals that they change in other files, grandchildren, and `meshvm.testing`.
- **Cost:** See the decision.
- **Tests:** `children_give_the_result_of_a_loop_or_an_explicit_error`, whose programs now configure a module before its import, `top_level_that_a_child_cannot_repeat_ends_the_program` and `test_child_repeats_an_import_of_a_function_as_on_a_cluster`.
