# B143: a repeated call reported `aborted` after a retry had applied its writes

Found by an independent test. An atomic call failed, and `job retry` completed it. The same call still returned `failed` with
`aborted: true`.

**Cause.** A call asked only the home in the original job.

**Fix.** After an unsuccessful result, the call reads the job's record and returns the result of the latest retry that has
launched its id, as a repeated `run` does. Refusing to retry a job with calls was rejected: release 0.2.0 allows it, and
stored jobs may already have such retries.

**Test.** `repeated_call_returns_the_result_of_its_latest_retry`.

**Cost.** One catalog read per unsuccessful call.
