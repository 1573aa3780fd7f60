# B496: an interrupted retry gave wrong source lines and wrong advice

- **Symptom:** The dashboard showed old errors with the lines of the new program. `job results` advised repeating `run`, which
  resumes no retry and no undone job.
- **Cause:** The page guessed the source of a group from its traceback. The client kept only one flag for an incomplete launch.
- **Fix:** Each group names the job or the retry that ran it. `LaunchInterruption` names what can continue, and has the one text
  of the command line, HTTP and Python.
- **Test:** `advice_for_missing_results_names_the_command_that_can_launch_them`,
  `test_interrupted_retry_keeps_old_source_lines_and_has_a_download`.
