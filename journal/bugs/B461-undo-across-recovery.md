# B461: an undo that began before a recovery omitted a retry that the recovery had lost

- **Found by:** the independent test of jobs after a recovery.
- **Symptom:** `job undo` waited for shard 0 across `cluster recover --forget-jobs`. It reverted the job, left the writes of its
  retry, and exited with 0.
- **Cause:** The client applied [the rule of B279](B279-B393-forgotten-retry.md) once, at its start, and then took the list of retries
  from the recovered catalog. A second check in the client is not enough: the request that closes the job can itself wait across
  the recovery, and the undo of a closed job skips the check.
- **Fix:** The new event `BeginUndo` has the incarnation in which the job was checked. After a recovery, the catalog leaves the job
  open, and the command fails. `job changes` and the dry run keep the list that they read before the check, so they are not affected.
- **Test:** `undo_that_began_before_the_loss_of_a_retry_is_refused`.
- **Cost:** An undo that has not closed its job before a recovery must be repeated.
