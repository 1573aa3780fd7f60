# B201: two interrupted jobs of 0.1.0 refused each other's repeats

Found by the independent test of the fixes to jobs. Two jobs with other programs both had the ids 0 to 99. After the upgrade,
neither could be resumed without its id. This was a regression of B50's fix.

**Cause.** A job of format version 1 may have any program, so both were candidates.

**Fix.** Such a job with another definition counts only if the run has no other candidate.

**Test.** `job_is_resumed_beside_one_without_a_program_identity_that_has_other_code`.

**Cost.** The definition of each such candidate is read once more.
