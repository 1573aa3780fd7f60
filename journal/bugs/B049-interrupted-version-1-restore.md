# B49: jobs run during an incomplete restore of a 0.1.0 backup

**Found by** the independent test of the operator's tools.

**Symptom.** A job counted 25,057 of 600,000 records.

**Cause.** That restore was a plain import.

**Fix.** It has phases too, and its checksum serves as the id of the backup. See [B48](B048-late-restore-batch.md).

**Test.** `interrupted_restore_of_format_version_1_excludes_jobs_and_backups` in `crates/meshvm/tests/export/restore.rs`.

**Cost.** None.
