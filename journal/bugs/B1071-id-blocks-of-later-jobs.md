# B1071: a restore loads the id blocks of a job that its backup lacks

**Symptom.** Seed 187 of `--beyond-promise` failed with a key of `Space::ShardIdBlock` in the restored cluster, whose trace never names that job.

**Cause.** A backup reads the id blocks of a shard without regard to its cut, because they never change. So it includes those of a sweep that was created after the cut, and no deletion of a job removes them after the restore.

**Fix.** A restore skips the blocks of jobs that the backup's catalog lacks.

**Test.** `restore_loads_only_the_id_blocks_of_the_jobs_in_its_catalog`.
