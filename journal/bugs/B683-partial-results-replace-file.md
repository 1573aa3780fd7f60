# B683: the results of an interrupted job replaced a complete file

- **Symptom:** `job results --output` exited with 1 and replaced the earlier file, which the manual rules out.
- **Cause:** The output was finished before the interruption was checked, on the command line and in Python.
- **Fix:** As for an incomplete export, the output goes to `partial-NAME` if an earlier file exists.
- **Test:** `results_of_an_interrupted_job_replace_no_earlier_file`.
