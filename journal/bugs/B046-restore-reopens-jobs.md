# B46: a restore reopens undone and deleted jobs

**Found by** the independent test of concurrent commands.

**Symptom.** A surviving client's repeated call in a deleted job applied its write again.

**Cause.** Backups lack the `closed` flags of the homes, on which a client with a cached job number relied.

**Fix.** Such a client must now read the restored catalog, which refuses the job. See [B44](B044-job-number-after-restore.md).

**Test.** `undone_and_deleted_jobs_stay_closed_to_a_client_of_the_replaced_cluster` in `crates/meshvm/tests/export/restore.rs`.

**Cost.** None.
