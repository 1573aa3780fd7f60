# B484: `--inputs-from` accepted an undone job

- **Symptom:** A later job acted on the results of reverted writes, and `job list` showed `completed`.
- **Cause:** Neither looked at the state of the history.
- **Fix:** The list has the outcomes `undoing`, `undone` and `undo_conflict`. The client refuses such an input job, and so does
  the catalog when it records the run, which covers an undo that begins while the results are read.
- **Test:** `status_and_list_show_what_an_undo_has_reverted_and_its_results_are_no_inputs`,
  `run_is_refused_if_its_input_job_is_undone_after_the_results_were_read`.
