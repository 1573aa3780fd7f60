# B282: an undo after `restore --abandon` subtracts what the records never had

**Found by** the independent test of jobs.

**Symptom.** Balances of 1000 became 900, without a conflict.

**Cause.** A restore loads the history before the records, and the fix of B209 kept both as they were.

**Fix.** A shard that was still loading stores the first job number after the abandoned ones, and refuses the undo of earlier
jobs. Every shard is asked before any reverts a record.

**Test.** `abandoned_restore_of_jobs_runs_none_of_their_programs_again` in `crates/meshvm/tests/export/restore_repeats.rs`.

**Cost.** These jobs cannot be undone, and `job changes` lists only the loaded part of their history.
