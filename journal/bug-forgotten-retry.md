# B279: a retry that a recovery has forgotten runs again

**Found by** the independent test of jobs.

**Symptom.** After `cluster recover --forget-jobs`, the same `job retry --retry-number 1` paid 28 of 30 balances twice, and `job
undo` left the first payment.

**Cause.** Only the catalog links a retry to its job. Shard 0 restarted from a replica that had the job and not the retry.

**Fix.** For an abandoned job, the client asks the data shards which later jobs have written. One that the catalog lacks may have
been a retry, unless it has launched ids that had not failed. An undo is then refused. A retry follows the simpler rule of B347.
`job changes` lists the known writes and then fails, because nothing shows whose the others are.

**Tests.** `retry_that_the_catalog_has_lost_does_not_run_again` and `changes_of_a_job_with_a_lost_retry_are_complete_or_refused` in
`crates/meshvm/tests/export/restored_jobs.rs`.

**Cost.** An unrelated forgotten job causes the same refusal if it has only such ids, or has lost all its launches.

The undo has no option to go on. It could revert only a part, and the lines of `job changes` already have the old values for an
import.
