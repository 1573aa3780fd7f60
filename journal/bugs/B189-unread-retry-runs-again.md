# B189: the repeat of an interrupted Python retry began the next retry

Found by the independent test of the fixes to jobs. A script caught Ctrl-C before the first result of `job.retry()` and
exited. Its repeat applied the writes once more. This was a regression of B20's fix.

**Cause.** The finalizer ended an unread retry as `Detached`, which releases it.

**Fix.** It commits `Delivered`, as for a run. The next retry with the same definition is refused unless it has a number.

**Test.** `test_retry_after_a_dropped_iterator_needs_its_number`.

**Cost.** After an unread retry, the next needs `retry_number` or `--retry-number`.
