# B240: a restore replaces the retention of the cluster

**Found by** the independent test of the operator's tools.

**Symptom.** `job retention off` was reverted to the retention of the backup, and the next sweep deleted the restored jobs.

**Cause.** The setting is part of the catalog, which the restore copied verbatim.

**Fix.** The backup's setting applies only if the cluster has none.

**Test.** `restore_keeps_the_retention_that_the_cluster_has` in `crates/meshvm/tests/export/restored_jobs.rs`.

**Cost.** None.
