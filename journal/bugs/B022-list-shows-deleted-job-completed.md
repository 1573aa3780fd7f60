# B22: a failed job that was being deleted was listed as completed

Found by the independent test of jobs. 8 or 9 of 300 failed jobs were `completed` in a list beside their deletion.

**Cause.** Purged homes report no programs, and only `open_results` read the job's record again after asking them.

**Fix.** `read_job_snapshot` does that for every caller, including the status and the selection of a retry. A deleted retry
also shows that its job's record is outdated.

**Test.** `job_that_is_deleted_during_a_list_is_not_completed`.

**Cost.** One catalog read per query of the homes.
