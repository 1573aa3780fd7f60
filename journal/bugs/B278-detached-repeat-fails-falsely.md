# B278: a repeated `run --detach` fails for the abandoned programs of another run

**Found by** the independent test of jobs.

**Symptom.** Two runs shared a job id. The repeat of the completed one exited with 1.

**Cause.** The fix of B265 counted the abandoned programs of the whole job.

**Fix.** A detached run of an abandoned job matches results with its launches like any other run, and discards them.

**Test.** `repeated_detached_run_fails_if_programs_are_abandoned` in `crates/meshvm/tests/export/restored_jobs.rs`.

**Cost.** One round of requests per detached run. That of an abandoned job reads its results.
