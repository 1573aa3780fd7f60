# B657: a run launched programs of a job that a rollback had lost

The first batch for a home carries the definition, so the home accepted it after it had lost the job together with the catalog. The
programs ran under a number that no job had. The run failed only at its closing, and its repeat ran them again.

A home that lacks the job now answers that batch as it answers a call (see `../decisions/job-identity.md`). Test:
`run_whose_job_a_rollback_has_lost_launches_nothing`.
