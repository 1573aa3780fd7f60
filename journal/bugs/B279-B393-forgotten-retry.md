# B279, B393: a retry that a recovery has forgotten runs again, or is missing from an undo

**Found by** the independent tests of jobs (B279) and of retry and undo (B393).

**Symptom.** After `cluster recover --forget-jobs`, the same `job retry --retry-number 1` paid 28 of 30 balances twice, and `job
undo` left the first payment.

**Cause.** Only the catalog links a retry to its job. Shard 0 restarted from a replica that had the job and not the retry. The
first fix excluded a forgotten job whose ids had not failed, but the recovery can also lose the failed results (B393).

**Fix.** A retry follows the rule of B347. If the catalog may have lost entries since a job began, the client asks the data shards
which later jobs have written. Any that the catalog lacks may have been a retry, so an undo is refused. `job changes` lists the
known writes and then fails, because nothing shows whose the others are.

**Tests.** `retry_that_the_catalog_has_lost_does_not_run_again`, `changes_of_a_job_with_a_lost_retry_are_complete_or_refused` and
`job_whose_failed_result_and_retry_are_lost_has_no_partial_undo_or_changes` in `crates/meshvm/tests/export/restored_jobs.rs`.

**Cost.** An unrelated forgotten job that has written causes the same refusals for every earlier job.

The undo has no option to go on. It could revert only a part, and the lines of `job changes` already have the old values for an
import.

The links of [B432](B432-failures-of-forgotten-retry.md) have since ended this cost for jobs of format version 4.
