# B17: `job cancel`, then `job retry --detach`, left programs cancelled

Found by the independent test of jobs. The retry exited with 0 after retrying no program, and 999 of 1,000 then ended as
cancelled.

**Cause.** The retry selected its programs while the cancelled run was still launching. An empty detached retry, and every
retry over HTTP, ignored unlaunched programs.

**Fix.** A retry waits for the launches of a cancelled job, and without `--detach` for those of any. Every retry ends with
the same check for missing programs, which gives exit status 1, `MeshvmError` or HTTP status 409. A live client that is
launching an open job does not count as interrupted.

**Test.** `detached_retry_waits_for_the_launches_of_a_cancelled_run`,
`detached_retry_of_an_interrupted_job_fails_although_no_program_has`.

**Cost.** The retry of an interrupted job waits up to 3 s for a heartbeat.
