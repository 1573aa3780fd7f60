# B1319: a combined value has an arbitrary part of a later run

- **Found by:** an independent tester.
- **Symptom:** A second run joined the job while `run --combine` waited. The line had 13 of that run's 200 programs, and the exit status was 0.
- **Cause:** The client decided before the wait that the launch was complete, and then took each home's value whenever that home was idle.
- **Fix:** After it has the values, the client reads the job's `JobVersion` again. If that has changed, it waits for the launches and reads all homes again. An interrupted later run is an error.
- **Other options:** A value per submission at each home would let the first run end with its own total. It changes the stored format, and the manual promises the total of the whole job.
- **Other callers of the rule:** `--inputs-from` ([B1500](B1500-inputs-from-takes-part-of-a-later-run.md)) and the results of a sweep ([B1502](B1502-sweep-reports-a-later-run.md)). `job results` of a plain job names each program that it writes.
- **Cost:** One more read of the catalog. The reader waits for as long as runs keep joining the job.
- **Test:** `combined_value_has_all_of_a_later_run_or_is_an_error`.
