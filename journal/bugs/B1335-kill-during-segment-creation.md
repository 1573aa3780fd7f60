# B1335: A kill during the creation of a segment leaves an uncertain log

- **Found by:** independent testers, who delayed the log thread's `openat` with `strace` and sent SIGKILL.
- **Symptom:** `cluster accept-disks --without-node` asked for `--accept-uncertain`, although a killed process must leave no uncertain log.
- **Cause:** The file of a segment exists before its header, and the start took a missing header for a torn one.
- **Fix:** The start deletes a last segment that has no header and no records, if `wal/synced` is not beyond its start. That file passes the start before the segment's first sync is reported, so a segment that was truncated later is still damage.
  A temporary name would also do, but not for the files that a killed node of version 4 has left.
- **Other callers of the same rule:** The first segment of a new log and the one after an upgrade are created by the same function. The write stamp was deleted and created again at each start, and is now renamed.
- **Cost:** None.
- **Test:** `crash_during_the_creation_of_a_segment_leaves_no_uncertain_tail`.
