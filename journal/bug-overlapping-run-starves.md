# B305: a stop beside its job's endless stop starves while the job has other work (open)

- **Found by:** the independent test of the fix of B292.
- **Symptom:** A stop of 3 s had not ended after 45 s.
- **Cause:** The fix of B292 interrupts an overlapping run for every stop that finds no worker, and does not count the
  interruptions. Before B260's fix, that stop never started.
- **Fix:** Not attempted.
- **Test:** `overlapping_run_ends_beside_a_stream_of_stops_on_another_partition` is expected to fail.
