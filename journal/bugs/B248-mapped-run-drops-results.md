# B248: a run that `map` called within a statement yielded no result

- **Found by:** the independent test of clients and connectors.
- **Symptom:** `runs.extend(map(run_batch, batches))` gave exhausted iterators, without an error.
- **Cause:** The caller discards the value of `extend`, which was taken for that of `run`. No interface of CPython tells the
  two apart.
- **Fix:** Unless the statement itself is a call of `.run` or `.retry`, the run keeps its results in memory. Like such a
  statement, it still waits, and raises `MeshvmError` if a program did not complete.
- **Failed attempt (B280):** Reading the results from the cluster again also yielded those of other runs with that `job_id`.
  The independent test of the fixes to jobs found that.
- **Test:** `test_run_that_a_builtin_calls_within_a_statement_keeps_its_results`. Its runs share one `job_id`, so it also
  fails with the failed attempt.
