# B1332: A feed reports unchanged records after 16 MiB of old values

- **Found by:** an independent tester.
- **Symptom:** A stop that had deleted 17 MiB also gave changes for a `put` of an equal value and for the deletion of an absent key.
- **Cause:** The history read no old value beyond its limit, so it could not tell that a write changed nothing.
- **Fix:** It compares every write, and omits only the old values beyond the limit. [B1541](B1541-undo-feeds-unchanged-records.md) is the same mistake in an undo. An import still gives a change for each row, as the manual says.
- **Cost:** The step that proposes such a stop reads all its old values instead of 16 MiB. That was not timed.
- **Test:** `test_writes_that_change_nothing_are_omitted_beyond_the_limit_of_old_values`.
