# B802: A backup beside a dead node exceeds the simulator's stall timeout

- **Found by:** the simulator, seed 1071 at the commit "Record the design and the costs of backups at a URL".
- **Symptom:** A backup to a URL succeeds after 31 s, and the run is reported as stalled while its clients are deleting their jobs.
- **Cause:** The checker. It counted only launches, stops and results as progress, and the jobs had ended at 9 s. The backup advanced until 21 s: the seed has `page_bytes_max` 1, so a task read one before-image per round trip,
  and one task started again when its node was removed. The metadata leader then changed, and the new coordinator waited its 10 s for the dead node's lease.
- **Fix:** The first stored output of a task also counts as progress. Polls, pages and repeated tasks do not, and both timeouts are unchanged.
- **What users still see:** An export or a backup ends 10 s later if a node that may have one of its tasks is silent. Each change of the metadata leader starts that wait again.
- **Second reading:** A task that is redone for a new cut or import round has a new key, and so does count as progress ([changed tests](../decisions/changed-tests.md)).
- **Per operation:** Each operation now has its own timeout of 30 s, which only its own new tasks reset (`operation_monitor.rs`). A task resets the cluster's timeout only while no node holds a stop.
  The first version failed seed 20299, which has a memory budget of 5 KB. The metadata leader refused the outputs of an export and an import as `Busy` from the healing on, while it followed the data shards through back-to-back checkpoints.
  A real node reserves a third of its memtables for small writers, but here that is 355 bytes. So below the least real budget, a second with a checkpoint does not count toward an operation's timeout, as it does not toward the 90 s.
