# B1340: Joins ignore the disk pause

- **Found by:** an independent tester, with 75 parents of 2.2 MB of values each that became joinable together.
- **Symptom:** Nodes that had 110 MiB free, with a reserve of 64 MiB, exited in a write of the log.
- **Cause:** A join tested only the memory, and no leader compared its entries with its free space.
- **Fix:** A join waits like a stop. That of a cancelled job carries no values, and that of a closed job ends the parent. Every entry passes `Context::admit_entries`, so a writer that misses the pause can no longer end a node.
- **Other callers of the same rule:** the results of workers, the decisions of atomic programs and the deletion of before-images still do not wait for the pause. Memory bounds the first two, and the admission covers all.
- **Cost:** One comparison per entry.
- **Test:** `joins_wait_for_disk_space_unless_their_job_is_cancelled`. `PauseMonitor` checks in all simulated runs that a paused disk grows by at most a fixed amount.
