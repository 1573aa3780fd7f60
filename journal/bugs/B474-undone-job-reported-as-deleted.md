# B474: a `run` that launches during an undo says that its job was deleted (open)

- **Found by:** the last independent check of clients' requests under faults. 0.2.0 has it too.
- **Symptom:** The message is false: the results exist. The records and the exit status are right.
- **Cause:** A home answers `JobDeleted` for every closed job. Only calls ask the catalog for the reason.
- **Fix:** Not attempted. A run could call `explain_closed_job` too.
- **Test:** `run_that_is_launching_during_an_undo_names_the_undo` is expected to fail.
