# B265: a repeated `run --detach` succeeds although programs are abandoned

**Found by** the independent tests, as a lead, and confirmed on real nodes.

**Symptom.** After `cluster recover`, it exited with 0 for a job whose program would never run.

**Cause.** The homes acknowledged the launches that they knew, and a detached run reads no results.

**Fix.** If a launch was not new, the run asks whether the job is abandoned. It then reports the programs without a result, and
exits with 1.

**Test.** `repeated_detached_run_fails_if_programs_are_abandoned` in `crates/meshvm/tests/export/restored_jobs.rs`.

**Cost.** One more round of requests in a repeat.

[B278](B278-detached-repeat-fails-falsely.md) has replaced this count with a check of the run's own results, and the exit status with 2.
