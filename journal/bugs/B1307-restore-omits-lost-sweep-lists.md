# B1307: after a recovery and a restore, the repeat of a finished sweep fails

- **Found by:** an independent tester, on processes.
- **Symptom:** The job had all its results again, but its repeat failed with "has abandoned the job".
- **Cause:** A restore of only records reloaded launches, results and combined values, but not the lists of partitions that the lost shard had stored.
- **Fix:** The policy of each key space says whether such a restore reloads it (`Restore::Reloaded`), and the shards accept exactly those entries. It needs cluster version 5.
- **Other callers of the rule:** The results of children were not reloaded either, so traces lacked them. The history still is not, and its job is marked instead.
- **Cost:** The restore sends the lists and the children of all abandoned jobs.
- **Test:** `lists_of_sweeps_and_results_of_children_are_reloaded_after_a_recovery`.
