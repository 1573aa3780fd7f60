# B495: an undo that had reverted nothing was shown as `undone`

- **Symptom:** `job status` and the dashboard had no counts.
- **Cause:** The catalog recorded only that the undo had ended.
- **Fix:** It records the counts too, and with a conflict the state is shown as `undo_conflict`. The stored state stays `Undone`,
  because a restore compares states by their order, and a repeated undo can remove the conflicts. An undo of an earlier release
  has no counts until it is repeated.
- **Test:** `status_and_list_show_what_an_undo_has_reverted_and_its_results_are_no_inputs`,
  `test_undo_with_conflicts_and_attempts_are_shown`.
