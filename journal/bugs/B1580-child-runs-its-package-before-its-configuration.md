# B1580: a child runs its function's package before the function has configured it

- **Status:** Open. A regression of the fix of B1316, in VM version 2.
- **Found by:** an independent tester.
- **Symptom:** `main` and the child's function each loaded the settings, and then imported `shop`, whose `__init__.py` imports a file that reads them. The children returned 100 instead of 120, and wrote that. `66d9ce06` returns 120.
- **Cause:** `list_imports` runs the packages of the function's file before the function. A new CPython process that imports the function returns 100 too.
- **Rejected:** Omitting the packages, which is B1316, and needs no function that sets a global. Each order is wrong for some program, and the two attempts to tell them apart failed ([decision](../decisions/imports-of-children.md)).
- **Not tried:** Refusing a package that the parent has imported in a function, if its top levels read a global of a file outside that import.
- **Tests:** `child_runs_its_package_after_the_configuration_that_its_function_loads`, which is expected to fail. The changelog has the upgrade step.
