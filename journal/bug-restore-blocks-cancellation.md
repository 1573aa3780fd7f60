# B209: a restore waits for a program that cannot be cancelled

**Found by** the independent test of the fixes of restore.

**Symptom.** `restore --overwrite` waited for a looping program of a job with calls. The cluster refused all work, including `job
cancel`, also after the command had ended.

**Cause.** Since [B48](bug-late-restore-batch.md), the restore waited only after it had begun, and the catalog refused every
request from then on.

**Fix.** It waits for the programs that exist at its start before it changes anything, and names their jobs. It still waits for
later launches after it has begun, but jobs can then be read, cancelled and deleted. One limit remains: only the same backup
completes an interrupted restore. If that backup is lost, `export` and `job results` can move the data to a new cluster.

**Test.** `restore_excludes_nothing_while_it_waits_for_earlier_programs` and
`jobs_can_be_read_cancelled_and_deleted_during_a_restore_of_records` in `crates/meshvm/tests/export/restore_concurrency.rs`.

**Cost.** A few requests per shard and running job.
