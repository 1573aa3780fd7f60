# B494: the dashboard's result groups were out of date without a mark

- **Symptom:** After a `result-groups` request of 10 s, a job ended with 1,998 completed programs, and its group said 1,749 for
  114 s more.
- **Cause:** The page pauses for ten times the duration of the last request, and did not show that.
- **Fix:** A note gives the time of the groups whenever the status has changed since. The end of the job skips the pause, but not
  twice in a row, because a job with calls ends all the time.
- **Test:** `test_outdated_groups_are_marked_and_the_end_of_the_job_refreshes_them`.
