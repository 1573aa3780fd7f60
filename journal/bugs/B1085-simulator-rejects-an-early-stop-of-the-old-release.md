# B1085: The simulator rejects an early stop of the old release

- **Found by:** the simulator, seed 20589 at the commit "Request the stop of a sorted import before its file is read".
- **Symptom:** `node 3 stopped: Version(OutdatedRelease { required: 5, installed: 4 })`, while every node's map still has version 4.
- **Cause:** The checker. Node 3 lost its disk after the first phase of `cluster upgrade`, and started the old release. Each replica of the metadata shard adopts an applied map at its own next heartbeat,
  and that of node 3 came before the leader's. The activation was committed, so the stop was right, but the checker knew of an activation only once a node had adopted its map.
- **Fix:** The stop is also expected if the node's own replica has applied the activation. The node must still have lost its disk.
- **Test:** `old_release_on_an_empty_disk_stops_after_the_activation`. It no longer has the early stop, because a node now adopts a map in the step that applies it.
