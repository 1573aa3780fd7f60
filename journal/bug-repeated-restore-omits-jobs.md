# B310: a repeated restore omits the results and history that a recovery has lost

**Found by** the independent test of recovery.

**Symptom.** A recovery returned one data shard to a completed restore. After the repeat, 9,986 of 60,000 results stayed lost.

**Cause.** The fix of B287 made that repeat a new restore of only the records.

**Fix.** The repeat continues the earlier restore if the catalog has no job beyond those of the backup. After a later job, it
still loads only records.

**Test.** `repeat_of_a_restore_that_had_completed_loads_the_lost_results_and_history` in
`crates/meshvm/tests/export/restore_repeats.rs`.

**Cost.** None.
