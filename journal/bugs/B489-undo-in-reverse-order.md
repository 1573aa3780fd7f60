# B489: undoing two jobs in reverse order conflicted

- **Symptom:** No pipeline that wrote a record twice could be rolled back.
- **Cause:** For the first job, the second job and its undo were two later writes.
- **Fix:** See [the decision](../decisions/undo-in-reverse-order.md).
- **Test:** `pipeline_is_undone_in_reverse_order_also_after_retries_deletions_and_a_restore`, the property tests of
  `plan_entry.rs`, and the pipelines of the simulator and of chaos runs.
