# B91: Python aborted at exit after a failed import of a batch reader

- **Found by:** the independent test of connectors.
- **Symptom:** SIGABRT in `PyGILState_Release`.
- **Cause:** A parser thread was still inside the reader's generator while the interpreter was finalized.
- **Fix:** Parsers read no further batch once the call has ended, and an `atexit` handler waits for the one in progress.
  Reading on the caller's thread was rejected: pyarrow would turn Ctrl-C into an Arrow error.
- **Test:** `test_interpreter_outlives_a_batch_reader_that_is_still_running`.
- **Cost:** The exit waits for a generator that is blocked, until Ctrl-C.
