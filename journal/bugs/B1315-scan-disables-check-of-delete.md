# B1315: a `scan` after a `get` disabled the check of `delete`

- **Found by:** an independent tester.
- **Symptom:** A program got a record, scanned its partition, hopped and deleted the record. Another writer's version was deleted, which no read had seen.
- **Cause:** Only the last read of a key was checked, and a scan only for a `put`. The oracle of the seeded test had the same rule.
- **Fix:** In VM version 2, if the key's `get` is outdated, or may have been evicted, `delete` validates the scans that have replaced it.
- **Other callers of the rule:** The same happened if a child scanned what its parent had got, or a sibling. `prepare_write` is the only check.
- **Cost:** Such a `delete` reads the range again, and also conflicts with a change of a neighbor. With an unchanged record it costs nothing.
- **Tests:** `interleaved_programs_lose_no_update`, whose oracle now remembers any `get`, and `tree_loses_no_update_of_another_program_or_of_a_sibling`.
