# B326: B244 returns once the first job of a `--retry-failed` chain of 0.2.0 is deleted

**Found by** the independent test of the operator's tools.

**Symptom.** `job retry` applied a write twice, and said "0 had already written".

**Cause.** The search for the predecessor used `ListJobs`, which omits deleted jobs.

**Fix.** It uses `ScanJobs` (B320). A deleted predecessor counts as having written.

**Test.** `separate_retry_of_format_version_2_may_repeat_the_writes_of_its_deleted_job` in
`crates/meshvm/tests/formats/stored_jobs.rs`.

**Cost.** The retry of a job of an earlier release reads the records of all jobs.
