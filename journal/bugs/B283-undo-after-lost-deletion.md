# B283: a job whose deletion a recovery has lost is undone in part

**Found by** the independent test of jobs.

**Symptom.** The undo reverted 7 of 60 records and exited with 0.

**Cause.** A shard that had purged the job reported no changes, and only the catalog was asked about the deletion.

**Fix.** A shard remembers a purge, as a job that is in its closed set and not in its cancelled one, and refuses the undo and the
changes of that job.

**Test.** `job_whose_deletion_the_catalog_has_lost_has_no_partial_undo_or_changes` in
`crates/meshvm/tests/export/restored_jobs.rs`.

**Cost.** None. Purges of earlier releases are not remembered.
