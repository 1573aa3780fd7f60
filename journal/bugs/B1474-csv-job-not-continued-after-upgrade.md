# B1474: a job over several CSV files could not be continued after the upgrade

- **Found by:** an independent tester.
- **Symptom:** The repeat with the same files failed with "already launched in this job with another input". It is a regression of B1327.
- **Cause:** The job had `""` in the cells that are now `null`.
- **Fix:** If the job has another input, the run reads the files again with the conversion of version 4, and continues with that if it matches. A job
  does not record its conversion, and its launches are the better evidence: a client of version 4 can also create a job after the activation.
- **Other callers:** Paths and URLs, with and without a job id, share `record_submission`. Not covered: `--retry-failed` with `--inputs`; files that
  B1469 now refuses; and a launch of version 4 that reaches its first such cell between the comparison and its replacement, which can leave a job with
  both conversions.
- **Cost:** Such a run, and one over several tables that is refused for another input, reads its files twice.
- **Test:** `job_with_the_csv_conversion_of_version_4_is_continued_by_the_same_files`.
