# B292: two endless stops on one partition blocked their job's long stops on the whole node

- **Found by:** the independent test of the fixes to the VM and to execution. It is a regression of the fix of B260.
- **Symptom:** With two workers and two loops on one partition, 18 of the job's 60 stops of 50 ms on other partitions had not run after
  30 s. Also, 8 stops of 5 s on one record took 52 s instead of 42 s.
- **Cause:** After 2 s the second loop overlapped the first and took the last worker, and no job preempts itself. When a run
  ended, a further stop started before the repeat of the overlapping run that it had outdated.
- **Fix:** An overlapping run starts only if its job has no other startable stop on the node, and is interrupted when such a stop finds
  no worker. While it runs, the stops of other partitions move to the front of the job's queue. When the earlier run ends, the
  overlapping one is exclusive for another 2 s.
- **Tests:** `overlapping_run_yields_its_worker_to_a_stop_on_another_partition` and
  `outdated_overlapping_run_is_repeated_before_further_stops_start`. On three nodes, the 60 stops take 2.7 s, and 6 stops of 4.7 s on one
  record take 29.8 s.
- **Cost:** An interrupted run starts again. While a job has an overlapping run, each tick passes over its queue.
- **Remainder:** A job's loops on different partitions still took all workers. [The fix of B305](B305-overlapping-run-starves.md) covers both, and replaces
  the priority above. Test: `stops_of_a_job_take_turns_while_its_runs_on_other_partitions_hold_all_workers`.
