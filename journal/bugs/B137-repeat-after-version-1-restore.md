# B137: a job that is repeated after the restore of a 0.1.0 backup writes again

**Found by** the project itself.

**Symptom.** A credit of one cent becomes two.

**Cause.** Such a backup is the records, their count and a checksum. It has no job id, program id or history.

**Fix.** None exists. A cluster that ran the job and one that imported the same values make identical backups, and the same `run`
must be a repeat after one and a first run after the other. Refusing all jobs would make the backup useless. `restore` warns. A
cluster that is upgraded in place keeps its launches, and its next backup has them.

**Test.** `job_that_precedes_a_backup_of_format_version_1_is_not_repeated` in `crates/meshvm/tests/export/restore.rs` is expected
to fail.

**Cost.** None.

**Second reading.** An independent reader agrees that no fix exists, so the bug stays open. On the released 0.1.0, the two backups
were identical byte for byte, the duplicate showed, and the backup after an upgrade in place had the jobs. The expected failure
records a limit: it could pass only by suppressing a legitimate first run. The reader also named a mitigation, a required flag
like `--forget-jobs`. It is not built: a repeat would still write twice, and scripts written for 0.2.0 would fail. The reading
found [B211](B211-repeated-restore-omits-warning.md).

**Resolution.** `restore` now refuses such a backup without `--forget-jobs`, also in a repeat, so no job is forgotten unless the
user has accepted that. Scripts that restore a backup of 0.1.0 need the option. `backup_of_format_version_1_needs_forget_jobs`
replaces the expected failure.
