# B188: a script that read every result but not the end executed its job only once

Found by the independent test of the fixes to jobs. Three runs of `next(client.run(program, input=1))` reported success and
added 1 cent.

**Cause.** The first read detached the finalizer of B20, so the run stayed resumable.

**Fix.** The last result registers the finalizer again, which commits `Delivered`, so the same call is refused. Releasing
would be wrong, because a finalizer cannot see an exception that is propagating from the loop over the results. If an
uncaught exception ends the interpreter, the delivery of the most recently dropped run is revoked, so that a crash is still
resumed.

**Test.** `test_call_after_reading_all_results_without_the_end_is_refused`,
`test_crash_or_close_after_the_last_result_is_resumed`.

**Cost.** If the handling of the last result raises an exception that is caught, the repeat is refused unless `close()` was
called. For a retry, so is that after an uncaught one. A retry of a job with calls has no exact result count, so it may be
refused after fewer results.
