# B131: With a small budget, a huge job delays a small one by seconds

The project's own find, in the simulator. With 16 MiB and 10,000 launches per second, 10 of 24 seeds had a small job of 0.7 to 2.9 s. Its test had
been given twice the budget for the same rate.

## Cause

All writes wait once the memtables reach 150% during a checkpoint. A trace showed two ways past the [quota](../decisions/large-jobs.md) that should prevent that.

- When a lag ended, everything that had waited was proposed at once. The entries in flight at the next announcement added 40 to 50%.
- The purge of a deleted job had no quota.

## Fix

For 5 s after a lag, a job may make two quotas of launches and stops per sync of the log: 74 with 16 MiB, and 2,342 by default. A purge counts against its job's quota.

## Test

`small_jobs_do_not_wait_for_the_checkpoints_of_a_large_one` has its earlier ratio of load to budget again, and two seeds that failed. Seeds 1 to 12 pass.
