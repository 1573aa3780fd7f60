# B23: a run waited for its own heartbeats

Found by the independent test of jobs. In a job with a retry and an interrupted batch, the run of another batch never wrote a
result, and `job results` hung beside it.

**Cause.** Readers waited while the job had an open submission and any heartbeat. Clients that only wait for results send
heartbeats too.

**Fix.** The record has a second count, which only a run with an open submission advances. Readers and the list use that one.

**Test.** `run_of_a_retried_job_ends_beside_an_interrupted_submission`.

**Cost.** The stored job record has a new format.
