# B215: a run that was read through `yield from` executed only once

- **Found by:** the independent test of the fix of B188. 0.2.0 has it too.
- **Symptom:** Three runs of a script that read every result of `yield from client.run(...)` with `zip` succeeded, and added 1 cent.
- **Cause:** Dropping a generator calls `close()` on the iterator that it delegates to, and `Run.close` keeps a run resumable.
  A forked child of `multiprocessing` had the same symptom, because it calls no finalizers when it exits.
- **Fix:** `iter(run)` is a separate object, whose `close()` leaves a fully read run to its finalizer, so the repeat is refused.
  A child of `multiprocessing` calls that finalizer at its exit. An explicit `run.close()`, also by `contextlib.closing`,
  still keeps the run resumable, as 0.2.0 documents.
- **Test:** Three new cases of `test_call_after_reading_all_results_without_the_end_is_refused`.
- **Cost:** `iter(run) is run` is false.
