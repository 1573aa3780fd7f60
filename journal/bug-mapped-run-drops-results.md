# B248: a run that `map` called within a statement yielded no result

- **Found by:** the independent test of clients and connectors.
- **Symptom:** `runs.extend(map(run_batch, batches))` gave exhausted iterators, without an error.
- **Cause:** The caller discards the value of `extend`, which was taken for that of `run`. No interface of CPython tells the
  two apart.
- **Fix:** Iterating such a run reads its results from the cluster again. Like a statement by itself, the call still waits,
  and raises `MeshvmError` if a program did not complete.
- **Test:** `test_run_that_a_builtin_calls_within_a_statement_keeps_its_results`.
