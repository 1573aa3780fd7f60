# B47: `restore --overwrite` loads records without their launches

**Found by** the independent test of the operator's tools.

**Symptom.** A standby restored two successive backups, and a repeated run then applied its writes twice.

**Cause.** Having the last job of the backup was taken for having all its launches.

**Fix.** The metadata shard compares each job's state, and the client compares each launch and result with its home. Jobs that the
cluster has deleted or abandoned need no programs, since they run none. Recording the origin in the manifest would be cheaper, but
backups of 0.2.0 have none.

**Test.** `records_are_not_restored_where_the_cluster_is_behind_the_backup` in `crates/meshvm/tests/export/restore.rs`.

**Cost.** Such a restore first reads the launches and results of those jobs, and keeps two hashes per program in memory.
