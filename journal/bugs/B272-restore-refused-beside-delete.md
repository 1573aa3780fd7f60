# B272: a deletion during its comparison makes `restore --overwrite` fail

**Found by** the independent test of the operator's tools.

**Symptom.** The command said that the cluster lacks a launch, and advised a new cluster.

**Cause.** The comparison of B47 listed the undeleted jobs once, and took a purged home for one that is behind.

**Fix.** After a difference, it checks whether the job has been deleted.

**Test.** `job_that_is_deleted_during_the_comparison_is_not_behind_the_backup` in `crates/meshvm/tests/export/restored_jobs.rs`.

**Cost.** One listing of the jobs per difference.
