# B1265: the finalizer of a pool's worker revokes the delivery that it has recorded

- **Found by:** the Python tests, with a release build on a busy machine.
- **Symptom:** A worker of a `multiprocessing.Pool` reads all results of a run without its end. The same call in another process then resumes that job with a warning, instead of being refused. No program runs twice.
- **Cause:** The worker records the delivery with its last result. If it began to exit before its parent's SIGTERM, its finalizer closed the call, which revoked the delivery, and then recorded it again. The signal could come between those two commits.
- **Fix:** The finalizer stops the command without a revocation.
- **Test:** `test_call_after_reading_all_results_without_the_end_is_refused`, which reaches that order only by timing.
