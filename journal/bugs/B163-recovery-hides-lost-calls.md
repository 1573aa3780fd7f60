# B163: after a recovery, a job that had lost calls looked complete

Found by the independent test of the operator's tools. `job results` wrote 101 of 120 results with exit status 0, and
`--inputs-from` accepted them.

**Cause.** Lost launches are derived from the catalog's counts, which calls do not raise.

**Fix.** An abandoned job with calls has an incomplete launch. `recover` lists it, `job list` shows it as `interrupted`, `job
results` and `job retry` exit with 1, and `--inputs-from` refuses it.

**Test.** `job_with_calls_is_incomplete_after_a_recovery`.

**Cost.** That also holds for a job that has lost no call, because nothing records their number.
