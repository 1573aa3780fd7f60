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

A limit, which the manual states: a later or conditional import. Running it early would reorder its effects, and charge programs for tables that they
never import. `table_that_another_function_imports_counts_toward_the_state` shows that.

**Failed attempt (B289, B296).** c3eb7a4 put a late module into the snapshot if it imported no other file and no parameters. The
independent test of that fix found wrong results: a module that catches the error of an early `get` kept its default and lost
its write, and one that was never imported patched a library class. A comment could change the code, too.
That is worse than an explicit `MemoryError`, so it was
undone. `module_that_is_imported_after_a_hop_runs_in_that_stop` and `module_that_is_never_imported_has_no_effect` both fail with that change.

Hoisting only modules without effects does not help. The same test found that a module which only builds 15 MB, and is never imported, ended
a valid program with `MemoryError`, and a table that exceeds the state is that large.
