# B279: a retry that a recovery has forgotten runs again

**Found by** the independent test of jobs.

**Symptom.** After `cluster recover --forget-jobs`, the same `job retry --retry-number 1` paid 28 of 30 balances twice, and `job
undo` left the first payment.

**Cause.** Only the catalog links a retry to its job. Shard 0 restarted from a replica that had the job and not the retry.

**Open.** No fix has been attempted. The data shards have the forgotten job number, but not whose retry it was. A fix needs that
link in each launch, or a record of the forgotten numbers in the catalog.

**Test.** `retry_that_the_catalog_has_lost_does_not_run_again` in `crates/meshvm/tests/export/restored_jobs.rs` is expected to
fail.
