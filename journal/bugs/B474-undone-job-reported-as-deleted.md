# B474: a `run` that launches during an undo said that its job was deleted

- **Found by:** the last independent check of clients' requests under faults. 0.2.0 has it too.
- **Symptom:** The message was false: the results exist. The records and the exit status were right.
- **Cause:** A home answers `JobDeleted` for every closed job. Only calls asked the catalog for the reason.
- **Fix:** Runs and retries call `explain_closed_job` too.
- **Test:** `run_that_is_launching_during_an_undo_names_the_undo`, which was an expected failure.
