# B1316: a child ran its function's module without the package

- **Found by:** an independent tester.
- **Symptom:** `shop/__init__.py` configured `shop.billing`, and the children of `billing.add_tax` returned other values than a loop.
- **Cause:** A child ran only the top levels of the main file and of its function's file.
- **Fix:** In VM version 2, a child imports that file as Python would: its packages run first, from the outermost on (`machine/children/top_levels.rs`).
- **Rejected:** Replaying all imports of the parent's functions (B1445, B1446), and replaying some of them with digests of the globals (B1451). See [the decision](../decisions/imports-of-children.md).
- **Other callers of the rule:** Grandchildren, and `meshvm.testing`.
- **Cost:** Each child pays the gas of those packages.
- **Still open:** A child does not see what another import of its parent's functions has changed (`child_sees_what_an_import_of_its_parent_has_changed_in_another_file`), unless the compiler has moved that import into the snapshot (`print_at_the_top_level_changes_no_global_of_a_child`). Both tests are expected to fail.
- **Tests:** `child_runs_the_packages_of_its_function`, `child_runs_the_outermost_package_first`, and `child_gives_the_result_of_a_new_program_or_an_explicit_error` on generated programs. `test_child_imports_the_packages_of_its_function_without_their_output` covers `meshvm.testing`.
