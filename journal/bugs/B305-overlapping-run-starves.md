# B305: a stop beside its job's endless stop starves while the job has other work

- **Found by:** the independent test of the fix of B292.
- **Symptom:** A stop of 3 s had not ended after 45 s.
- **Cause:** The fix of B292 interrupts an overlapping run for every stop that finds no worker, and does not count the
  interruptions. Before B260's fix, that stop never started.
- **Fix:** One rule replaces the priority of non-overlapping stops: a job's stops start in the order of their arrival, across shards. If one finds
  no worker, the job's latest run expires after a timeout, and goes to the back with its partition. The timeouts are 0.5 s times 1, 3, 1, 9, 1, 3, 1, 27
  and so on, counted per stop. They are at least 0.5 s times 1, 2, 1, 4 and so on, counted per job, and at least twice the job's longest completed run. They have no upper bound, so every finite stop ends.
- **Rejected:** Plain doubling, under which a program beside an endless stop needs time exponential in its hops. A factor of 3 for the job's count too: a stop of 3 s
  among 16 endless ones then needed 755 s on one worker.
- **Tests:** `overlapping_run_ends_beside_a_stream_of_stops_on_another_partition`, `finite_stop_ends_at_any_index_among_endless_ones`,
  `time_that_equal_stops_lose_does_not_grow_with_their_count`.
- **Cost:** Until a node has completed one of a job's stops of over 0.5 s, one worker's runs may start again, which loses 40 s for any number of
  stops of 10 s on one worker. Beside an endless stop, the others wait for its turns.
- **Limit:** Only stops whose states are in memory take turns. If 4 MiB of a job's endless stops wait on a node, its further stops wait for their gas to end.
