# B426: many small copies of records end with `MemoryError`, where 0.2.0 completes

- **Found by:** the independent test of the language. The fix of B3 caused it.
- **Symptom:** In a program with `put`, a hop carries 104,000 lists `list(record.items())` instead of 115,000. Beside 50 MB, a stop holds
  163,000 lists `[*record, 0]` instead of 281,000.
- **Cause:** Such a list has a third field for its origins, which stays when they are pruned. A stop prunes only values with 16 or more.
- **Failed attempt:** A collection at the memory limit also pruned the values with one origin. The case of 190,000 lists in a stop still ended
  with `MemoryError`, and a hop already prunes them. Removing the field changes the length in every reference to the list, which its identity includes.
- **Expected failure:** `small_copies_of_records_take_no_more_state_than_without_put`.

## Final resolution

Closed by [the read set](../decisions/vm-read-set.md): the indirect origins and their keys are gone. Tests: `read_set_costs.rs`. The tests that are named above have been replaced.
