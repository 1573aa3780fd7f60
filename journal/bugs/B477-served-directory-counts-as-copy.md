# B477: a directory that was moved under 0.2.0 counted as a copy although it had served since

- **Found by:** the independent test of the second fixes to locks, jobs and upgrades. The fix of B362 caused it.
- **Symptom:** Every shard waited for `accept-disks` after the upgrade.
- **Cause:** A sealed log segment keeps the times of a `cp -a`, and one such file sufficed.
- **Fix:** Without an `origin`, a file's creation is compared with the last write to any log file.
- **Test:** A case of `directory_that_a_node_may_have_written_is_no_copy`.
