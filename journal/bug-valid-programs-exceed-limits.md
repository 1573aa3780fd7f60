# B8: programs that are cheap in CPython exceeded a default limit

Found by the independent test with realistic programs. Emptying an `OrderedDict` of 70,000 entries from the front, and an
`lru_cache` that evicts, exhausted 2,000,000,000 gas. A table that `main` imported exceeded the limit of the state.

| Cause | Fix |
|---|---|
| Each search for the first key skipped all removed entries again | The first removed entry holds their count |
| `move_to_end(last=False)` copied the dict | It reuses a removed entry at the front, and creates many at once if there is none |
| A module that a function imports runs after the snapshot | The imports with which `main` begins run just before its call |

Tests: `ordered_dict_changes_its_first_entry_in_constant_time`, `lru_cache_evicts_in_constant_time`,
`table_that_main_imports_does_not_travel`.

Cost: if such an import prevents the snapshot, the program is compiled a second time, as before.

A later or conditional import still carried its table. Such a module is now part of the snapshot if it imports none of the program's
other files and no parameters. Its top level is then free, because a program may never import it. Such a
program is compiled once more. Tests: `table_that_another_function_imports_does_not_travel`,
`table_that_is_never_imported_has_no_effect_and_costs_no_gas`.

A late module that imports other files cannot run early: its table can depend on what the program has done to their variables.
