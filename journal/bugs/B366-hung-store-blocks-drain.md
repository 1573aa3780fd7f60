# B366: moves to a node whose store hung never ended

- **Found by:** the independent test of the fixes to replication.
- **Symptom:** A drain waited for ever, and the status said `healthy`.
- **Cause:** [The fix of B349](B349-hung-destination-blocks-drain.md) counted a checkpoint only while it blocked all writes. A
  snapshot waits for its checkpoint with empty memtables.
- **Fix:** For the report to the planner, any checkpoint counts after 10 s.
- **Test:** `move_leaves_a_node_whose_checkpoint_of_a_snapshot_hangs`.
- **Cost:** With the default rebuild timeout, a checkpoint of over 40 s cancels the moves to its node. They begin again
  afterwards.
