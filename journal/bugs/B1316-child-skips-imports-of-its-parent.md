# B1316: a child ran its function's module without the package, and without its parent's other imports

- **Found by:** an independent tester.
- **Symptom:** `shop/__init__.py` configured `shop.billing`, and the children of `billing.add_tax` returned other values than a loop. Whether a child saw the imports at the start of `main` depended on the compiler's snapshot.
- **Cause:** A child ran only the top levels of the main file and of its function's file.
- **Fix:** In VM version 2, a program that can call `map_parallel` records the imports of its functions in order, and a child replays them (`machine/children/top_levels.rs`).
- **Rejected:** Running only the packages of the function's file, which misses a plugin that registers itself in another module. Copying the parent's globals, which the manual excludes and which each child would carry.
- **Other callers of the rule:** Grandchildren, and `meshvm.testing`. An import that has raised cannot be replayed, so a later call ends with `UnsupportedError`.
- **Cost:** Each child pays the gas of all those imports, also of one that it does not use. The state has 1 or 2 bytes for each.
- **Tests:** `child_runs_the_packages_of_its_function`, and `children_give_the_result_of_a_loop_or_an_explicit_error` on generated programs. `test_child_gets_the_globals_of_the_top_levels_as_on_a_cluster` covers `meshvm.testing`.
