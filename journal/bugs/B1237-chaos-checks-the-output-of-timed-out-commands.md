# B1237: `meshvm chaos` checks the output of commands that have timed out

- **Symptom:** If `--timeout` passed after the last round, the run reported wrong conflicts or results instead of the timeout.
- **Cause:** `retry_command` returned `false` at the deadline, and most callers discarded it and recorded the incomplete output.
- **Fix:** It fails with `CommandTimeout`, which no caller can overlook. The report lists the command as a problem, and the rounds that have ended are still checked.
  A repeated command that has timed out is checked only for programs that ran too often, and the feed is not compared while writes may continue.
- **Test:** `workloads_report_a_timeout_and_record_no_incomplete_output`.
