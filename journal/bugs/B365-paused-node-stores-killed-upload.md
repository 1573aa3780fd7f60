# B365: a paused node stored the rows of a killed upload

- **Found by:** the independent test of the fix of B311. 0.2.0 has it too.
- **Symptom:** The node of an upload got SIGSTOP, and its client sent 2 MB and was killed. The node resumed, and replaced up to 200 later writes.
- **Cause:** Only a frame that waited for the import counted as a stall. A pause during the wait for the client looked like an idle client.
- **Fix:** That wait is interrupted every 100 ms, and any gap of 0.5 s between two polls of the body is a stall, also within a read-ahead.
- **Test:** `check_reads_ahead_after_a_pause_of_the_process`. The reproducer passes 6 of 6 runs.
- **Cost:** A timer per upload, and up to 1 s for a feed's next row after a pause of its node.

## Remainder: bytes after the body

After a complete body, hyper looks for the end of the connection only while its buffer is empty (`mid_message_detect_eof`). So a trailing
CRLF hid it.

- **Fix:** From the end of a request's body to its response, `http_disconnect.rs` reads the connection too, and drops the request at its end. It
  keeps 128 KiB for hyper. Beyond that it discards the bytes, and the response closes the connection.
- **Tests:** `test_disconnect_after_trailing_bytes_overwrites_no_later_write` and `test_pipelined_requests_are_served_whole_or_not_at_all`.
- **Cost:** A client that pipelines more than that behind a request with a body must repeat the unanswered requests. One that closes its
  sending side after trailing bytes gets no response, like one without them.
