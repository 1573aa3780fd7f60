# B320: after a recovery, a deleted job counts as a forgotten retry

**Found by** the independent test of the operator's tools.

**Symptom.** A data shard lost the purge of an unrelated job. Every earlier job with a failed program then refused its undo, and
its retry needed `--repeat-writes`.

**Cause.** The fix of B279 compared the jobs that have a history with `ListJobs`, which omits deleted jobs. Nothing purged that
history, or that of a forgotten job, so the shard could never truncate its history again.

**Fix.** The new request `ScanJobs` includes deleted jobs. After a recovery, each deletion also purges the abandoned jobs that
have a history and precede all undeleted jobs. Earlier, their history is the evidence for B279.

**Test.** `deleted_job_whose_purge_a_shard_has_lost_is_no_forgotten_retry` and
`history_of_a_forgotten_job_is_purged_with_the_last_earlier_job` in `crates/meshvm/tests/export/restored_jobs.rs`.

**Cost.** After a recovery, a deletion takes one more request per shard. The results of a forgotten job without writes stay on
disk.
