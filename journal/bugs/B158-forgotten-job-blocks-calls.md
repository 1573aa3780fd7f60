# B158: a surviving node refuses the calls of a job that was forgotten and created again

**Found by** the independent test of the operator's tools.

**Symptom.** After `recover --forget-jobs`, one node completed 20 calls that another answered with `job_abandoned`.

**Cause.** A client cached the number of a job for ever.

**Fix.** Once per second, a call confirms the cached number at the catalog before it launches. Repeating a call after
`JobAbandoned` was rejected, because its program may have run.

**Test.** `surviving_clients_reach_a_job_that_was_forgotten_and_created_again` in `crates/meshvm/tests/export/restore.rs`.

**Cost.** One request per second, client and job. While the metadata shard is unavailable, one call per second waits 0.5 s.
