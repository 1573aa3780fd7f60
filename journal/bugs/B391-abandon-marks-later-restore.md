# B391: the marks of an abandoned restore refused the undo of the jobs of a later one

- **Found by:** the independent test of the fixes to restores and retries.
- **Symptom:** `job undo` said that a complete history was incomplete.
- **Cause:** The abandonment marks all earlier job numbers, also if it drops the catalog.
- **Fix:** A shard that has had no job removes its marks when it begins a restore of jobs.
- **Test:** `dropped_catalog_leaves_the_jobs_of_a_later_restore_undoable`.
