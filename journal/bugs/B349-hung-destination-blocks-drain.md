# B349: moves went to a node whose disk hung, and never ended

- **Found by:** the independent check of clients' records against the promises.
- **Symptom:** A drain or a rebuild did not end, although other nodes could take the replicas.
- **Cause:** The planner avoided only silent nodes, and such a node sends heartbeats.
- **Fix:** A node whose disk has been stalled for half the rebuild timeout reports that. The planner then gives it no new
  replica, and redirects the moves to it. It keeps the replicas that it has.
- **Test:** `node_with_a_stalled_log_gets_no_replica_until_it_syncs`.
- **Cost:** A report has one more byte.
