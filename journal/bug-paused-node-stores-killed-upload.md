# B365: a paused node stored the rows of a killed upload

- **Found by:** the independent test of the fix of B311. 0.2.0 has it too.
- **Symptom:** The node of an upload got SIGSTOP, and its client sent 2 MB and was killed. The node resumed, and replaced up to 200 later writes.
- **Cause:** Only a frame that waited for the import counted as a stall. A pause during the wait for the client looked like an idle client.
- **Fix:** That wait is interrupted every 100 ms, and any gap of 0.5 s between two polls of the body is a stall, also within a read-ahead.
- **Test:** `check_reads_ahead_after_a_pause_of_the_process`. The reproducer passes 6 of 6 runs.
- **Cost:** A timer per upload, and up to 1 s for a feed's next row after a pause of its node.

## Remainder: bytes after the body

After a complete body, hyper looks for the end of the connection only while its buffer is empty (`mid_message_detect_eof`). So a trailing
CRLF hides it. `test_disconnect_after_a_trailing_line_break_overwrites_no_later_write` is expected to fail. A fix was not attempted. It
needs a second reader of the socket beside hyper's, on every HTTP connection.
