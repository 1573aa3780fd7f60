# B196: `--older-than` deleted the retry that an interrupted `--inputs-from` job read

Found by the independent test of the fixes to jobs. The repeat of `--inputs-from RETRY_ID` failed with "the job was deleted".

**Cause.** The dependency was stored in the retry's record, but expiry reads only that of the retried job.

**Fix.** It is stored in the record of the retried job.

**Test.** `job_is_kept_while_an_interrupted_one_needs_the_results_of_its_retry`.

**Cost.** None.
