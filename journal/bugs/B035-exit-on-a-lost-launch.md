# B35: After a rollback, two replicas exit at every start

The project's own find; the independent test of the known limits showed that a quorum exits. A result reached a home that had lost its launch.

**Cause.** Applying a result without a launch record was a violated invariant, and the entry was committed.

**Fix.** The [audit](B033-result-of-a-lost-launch.md) now usually stalls the shard first. If such a result or decision is committed anyway, or the
serial belongs to another job, applying it records the loss in the ledger. The shard then stalls and names `cluster recover`, so a bug with the same
symptom still shows. A log that already has such an entry opens again.

**Test.** `result_of_a_lost_launch_stalls_its_home_and_stops_no_node`.

**Cost.** None.
