# B78: a signal to a pipeline stored a truncated row

- **Found by:** the independent test of connectors.
- **Symptom:** After Ctrl-C, `b,12` of `b,12345` was stored, with exit status 0.
- **Cause:** The reader saw the end of the pipe before the signal had passed through the handler, the runtime and the main
  task.
- **Fix:** The end of a stream is confirmed. The command blocks both signals and polls a signalfd, which is readable as soon
  as `kill` returns; a flag set by a handler would still race with the reader. Python confirms through an event, before
  which it runs its handlers. A writer that dies while the import gets no signal looks like a file without a final line
  break.
- **Test:** `signal_that_precedes_the_end_of_a_feed_discards_its_incomplete_line`, and
  `test_row_that_a_signal_to_the_pipeline_has_truncated_is_not_stored`.
- **Cost:** A dependency on `nix`. The command notices a signal up to 0.1 s later.
