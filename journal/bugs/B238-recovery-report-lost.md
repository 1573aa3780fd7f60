# B238: `cluster recover` lost its report if a job was deleted meanwhile

- **Found by:** the independent test of the operator's tools.
- **Symptom:** The recovery was complete, but the command exited with 2 and printed only "the job was deleted".
- **Cause:** Any error while listing the affected jobs ended the command.
- **Fix:** Deleted jobs are skipped. After another error, a warning says that the report lists no jobs.
- **Test:** `recovery_reports_although_jobs_are_deleted_meanwhile`, which failed in 4 of 4 runs without the fix.
