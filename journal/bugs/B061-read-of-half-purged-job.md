# B61: deleting a job while its inputs are read ends nodes

**Found by** the independent test of jobs.

**Symptom.** `job delete` during `run --retry-failed` made two or three of three nodes exit with "has no input hash".

**Cause.** A purge deletes input hashes in earlier requests than retained inputs, and `ReadRetainedInputs` took an input without a
hash for a violated invariant.

**Fix.** It returns `JobDeleted` from the start of the purge, like the reads of results, which now share `Shard::is_purged`. No
stored state changes, so a cluster that the bug has stopped serves after the upgrade. Of the other reads, traces, launches, calls
and history tolerate missing keys, and backups skip such a job.

**Test.** `half_purged_job_refuses_reads_of_its_inputs_also_after_a_restart` in `crates/meshvm/tests/export/history.rs` reads
after every part of a purge.

**Cost.** None.
