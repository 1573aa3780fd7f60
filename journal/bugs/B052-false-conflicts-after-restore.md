# B52: an undo after a restore reports false conflicts

**Found by** the independent test of the operator's tools.

**Symptom.** 9 to 18 of 24 counters that only one atomic job had written were conflicts.

**Cause.** A cut can have an atomic `add` and lack a concurrent one, which the values in the history include. The plan took that
difference for another writer's `add`.

**Fix.** The history has every other writer, so a difference after an `add` is no write. The original value is kept if a `put` or
an absent record has fixed it, and is otherwise computed by subtraction. A difference after a `put` stays a conflict, because
`restore --overwrite` can keep a record that the history lacks. `job changes` still lists the values that the source cluster had.

**Test.** `add_that_a_backup_lacks_is_no_conflict` in `leader/history/plan.rs`.

**Cost.** Two variants of a stored plan.

## A counter of 0

**Symptom and cause.** The subtraction left a field that an `add` of the job had created, with the value 0.

**Fix.** Such an `add` locks the record like a `put`, so its old value is exact, and the plan keeps the original from there on.

**Test.** `field_that_an_add_has_created_is_removed_although_the_backup_lacks_an_add` in the same file.

**Cost.** One more variant.

**Check of the test.** `add_that_a_backup_lacks_is_no_conflict` fails when every difference from the history is a conflict again.
