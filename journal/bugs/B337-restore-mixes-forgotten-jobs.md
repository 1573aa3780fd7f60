# B337: a restore loads jobs onto shards that have forgotten jobs with the same numbers

**Found by** the independent test of the operator's tools.

**Symptom.** 53 of 60 results of a restored job were those of another job.

**Cause.** Only the catalog was asked whether the cluster had had a job, and a recovery had emptied it.

**Fix.** The command asks every shard.

**Test.** `jobs_are_not_restored_onto_shards_that_have_forgotten_jobs` in `crates/meshvm/tests/export/restored_jobs.rs`.

**Cost.** One more request per shard.
