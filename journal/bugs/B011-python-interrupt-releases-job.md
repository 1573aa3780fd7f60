# B11: Ctrl-C near the end of a Python run released the job

Found by the independent test of races. The iterator raised `KeyboardInterrupt`, and the repeat applied every write again.

**Cause.** The extension module made both final commits while Python waited, and the pending signal was raised afterwards.

**Fix.** The call ends with the first commit. An exception before its return revokes that commit, so the repeat resumes; if
the revocation fails, it is refused. The release follows the return: see [B12](B012-killed-near-last-commit.md). Checking for
signals before each commit was rejected, because it only narrows the window. `to_pandas()` now also converts its table before
the commits.

**Test.** `test_call_that_ends_by_a_signal_is_not_executed_again`, `test_interrupted_retry_is_not_executed_again`.

**Cost.** Such an interruption waits up to 5 s for the revocation.
