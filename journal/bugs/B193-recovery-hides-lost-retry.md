# B193: after a recovery, a repeated call reported `aborted` although its retry had written

Found by the independent test of the fixes to jobs. After the loss of three disks, 8 of 60 repeated calls returned the
failure that a retry had replaced. `--retry-failed` retried 49 of 60 calls and exited with 0.

**Cause.** A home that had restarted empty counted as proof that a program was never launched.

**Fix.** If the retry is abandoned and has recorded the id, the call fails with `job_abandoned`. `--retry-failed` of an
abandoned job with calls retries what it finds, and then fails.

**Test.** `call_whose_retry_is_lost_does_not_return_the_replaced_result`, `separate_retry_fails_if_calls_may_be_lost`.

**Cost.** An unsuccessful call sends one more request for each retry that lacks its id.
