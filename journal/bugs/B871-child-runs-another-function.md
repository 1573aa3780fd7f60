# B871: a child runs another function than its parent has passed

A decorated function is passed to a child as the global that holds it. Only the snapshot showed whether that global had been assigned after the top level. So in a module that
`main` imports, or in a program without a snapshot, the children silently ran the original `def` instead of its replacement. The file of the `def` was taken from the
function's own name, which is that of the decorator, so of two modules with a decorated `f`, a child imported the wrong one and raised `NameError`.

The call now finds the functions whose bytecode stores the global. They name the file, and any that is not a top level which the child runs makes the call raise `TypeError`.
`meshvm.testing` had the same fault for a wrapper with `functools.wraps`, and now looks the function up by identity.

Tests: `function_that_was_replaced_after_the_top_level_is_refused`, `child_finds_decorated_functions_of_the_same_name_in_different_files`, and `test_store_and_dry_run_agree_with_the_cluster`.
