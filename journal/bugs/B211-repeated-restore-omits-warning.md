# B211: a repeated restore of a 0.1.0 backup omits its warning

**Found by** the second reader of B137.

**Symptom.** Only the interrupted command warned against repeating earlier jobs.

**Cause.** Since [B49](B049-interrupted-version-1-restore.md), the repeat returned before the warning.

**Fix.** The warning comes first.

**Test.** `repeated_restore_of_format_version_1_warns_about_earlier_jobs` in `crates/meshvm/tests/export/restore_concurrency.rs`.

**Cost.** None.
