# B460: an interrupted job of 0.1.0 with two launchers refused both repeats

- **Found by:** the independent test of the fixes to jobs and restores. It is a regression of the fix of B422.
- **Symptom:** Each repeat ended with "has other program ids".
- **Cause:** The check required every launched id in one run.
- **Fix:** It now requires one of them, and applies only to tables.
- **Test:** The second half of `interrupted_job_of_format_version_1_refuses_its_rows_with_other_ids`.
- **Cost:** A file of 0.1.0 in which only some ids convert differently is not recognized.
