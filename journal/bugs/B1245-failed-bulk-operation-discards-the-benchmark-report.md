# B1245: A failed bulk operation discards the report of `bench full-size`

- **Symptom:** On 400 machines, an export to an overloaded object store failed. The figures and the verdict of 21 checked jobs were lost, and the sweep did not run.
- **Cause:** The error of any bulk operation ended the case before it had created its report.
- **Fix:** The report lists such errors under `failed_operations`, and the run continues. The exit status is 2, or 1 if an answer was wrong. An error of a job or of the digest still ends the run.
- **Test:** `full_size_case_keeps_its_report_if_bulk_operations_fail`.
