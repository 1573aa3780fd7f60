# B463: on a slow link, a killed upload to a paused node overwrites later writes

- **Found by:** the independent test of the fixes to streams. 0.2.0 has it too.
- **Symptom:** An upload at 3 Mbit/s to a paused node filled the socket buffers and was killed. The node resumed, and replaced 1,000 of 1,000 later
  writes. So did one row per chunk on a reused connection whose buffers held 11 MB.
- **Cause:** The node first reads the request after the pause, so it sees no stall. The read-ahead of a new upload ends after 0.5 s for
  a slow feed ([B409](B409-first-row-of-feed-delayed.md)), or after 1 s and 5 MiB ([B416](B416-small-chunks-defeat-read-ahead.md)).
- **Failed attempt:** A thread noted each pause of the process, and an upload that began within 1 s after one counted as stalled. The reproducer passed at 3 Mbit/s.
  But a live feed that connected 0.7 s after a pause stored its first row after 1.4 s, or 10.4 s at 200 KB/s, instead of 0.6 s. Each row of a slow
  feed is due within a second. A shorter period only narrows that case, and misses a request that a busy node reads late.

**Resolution:** a [fencing token](../decisions/import-fencing-token.md). Without one, the manual states the behavior as a contract. Test: `test_rows_in_transit_of_a_lower_epoch_overwrite_no_later_write`.
