# B1316: a child ran its function's module without the package, and without its parent's other imports

- **Found by:** an independent tester.
- **Symptom:** `shop/__init__.py` configured `shop.billing`, and the children of `billing.add_tax` returned other values than a loop. Whether a child saw the imports at the start of `main` depended on the compiler's snapshot.
- **Cause:** A child ran only the top levels of the main file and of its function's file.
- **Fix:** In VM version 2, a program that can call `map_parallel` records the imports of its functions in order, and a child replays those that it needs (`machine/children/imports.rs`). Replaying all of them caused B1445 and B1446.
- **Rejected:** Running only the packages of the function's file, which misses a plugin that registers itself in another module. Copying the parent's globals, which the manual excludes and which each child would carry.
- **Other callers of the rule:** Grandchildren, and `meshvm.testing`. An import that has changed another file and then raised cannot be replayed, so a later call ends with `UnsupportedError`.
- **Cost:** See [the decision](../decisions/imports-of-children.md).
- **Tests:** `child_runs_the_packages_of_its_function`, and `children_give_the_result_of_a_loop_or_an_explicit_error` on generated programs. `test_child_gets_the_globals_of_the_top_levels_as_on_a_cluster` covers `meshvm.testing`.
