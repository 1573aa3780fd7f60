# B1407: the retention deletes the new results of a retry

- **Found by:** an independent tester, with libfaketime.
- **Symptom:** One node's clock was ahead while a job ran. With a retention of 60 s, the job was deleted 10 s after its retry had finished.
- **Cause:** A regression of B1311. A finished retry leaves the counts of its job unchanged, and the date of the last result is a maximum, so the job's mark was the same as before the retry.
- **Fix:** The mark has the number of the job's retries. For one such number, the counts only grow.
- **Other callers of the rule:** The ages that a sweeper keeps in its memory before version 5 use the same mark. A separate retry is a job with an age of its own.
- **Cost:** One byte per job.
- **Test:** `retry_changes_the_mark_of_a_job_whose_last_result_has_a_future_date`.
