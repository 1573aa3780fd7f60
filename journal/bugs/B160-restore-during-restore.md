# B160: an incomplete restore accepts the restore of a backup without jobs

**Found by** the independent test of the operator's tools.

**Symptom.** The second restore succeeded, and the repeat of the first overwrote it.

**Cause.** It was a plain import.

**Fix.** See [B48](B048-late-restore-batch.md).

**Test.** `interrupted_restore_of_records_excludes_jobs_calls_imports_and_backups` in `crates/meshvm/tests/export/restore.rs`.

**Cost.** None.
