# B20: a script that dropped a `run` iterator executed its job only once

Found by the project itself. Three runs of a script with `return client.run(...)` exited with 0 and added 1 cent.

**Cause.** An unread run stayed resumable, and so did each unread call that resumed it.

**Fix.** The finalizer commits `Delivered`, so the same call raises an error that names `job_id` and `new_job`. An unread
retry does the same (B189). If an exception was uncaught, the run stays resumable. Releasing the job
was rejected: a finalizer cannot see `sys.exit(1)` or an exception that was caught, whose repeat would then run every program
again.

**Test.** `test_call_after_a_dropped_iterator_is_refused`, `test_retry_after_a_dropped_iterator_needs_its_number`,
`test_crash_before_the_first_result_is_resumed`.

**Cost.** Reading the results of a dropped run later needs its job id.
