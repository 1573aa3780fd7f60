# B405: `restore --overwrite` applied another cluster's history marks to this cluster's jobs

- **Found by:** the independent test of retries after a recovery.
- **Symptom:** The undo of a job with a complete history was refused.
- **Cause:** The fix of B380 sent each mark of the backup, and that of an abandonment covers all earlier numbers.
- **Fix:** A mark is limited to the jobs that the backup has.
- **Test:** `marks_of_a_backup_apply_only_to_its_jobs`.
