# B225: a restore of records drops the abandonment of a job

**Found by** an independent test of the fixes.

**Symptom.** A standby took the backup of a recovered primary with `--overwrite`. A repeated call then wrote 15 records twice.

**Cause.** The backup had the call's writes, but the recovery had lost its launch. So the comparison of
[B47](B047-restore-of-later-backup.md) found no difference, and a restore of only records does not take the incarnation.

**Fix.** Such a restore refuses a backup whose incarnation is above the cluster's. Otherwise every job that is abandoned in the
backup is abandoned in the cluster too.

**Test.** `records_are_not_restored_where_the_cluster_lacks_a_recovery_of_the_backup` in `crates/meshvm/tests/export/restore.rs`.

**Cost.** That backup needs a new cluster, or `import`.
