# B318: a deletion was reported as a rollback of disks

- **Found by:** the independent test of the fixes to restore and recovery. The fix of B34 had caused it.
- **Symptom:** After a power cut, a `run` beside `job delete` said that its shard had lost results.
- **Cause:** The counts of a purged job were taken for a loss.
- **Fix:** Before that error, the client asks whether the job is purged.
- **Test:** `deletion_after_a_page_is_not_reported_as_a_rollback`.
