# B187: `cluster status` takes any node at a member's address for that member

A suspicion of the independent tests, confirmed by a test. A node of another cluster, or another member, at the address of a member counted as its answer.

**Cause.** The monitor checked neither the cluster id nor the node id.

**Fix.** A status request names the cluster in its handshake, and its answer must have the member's id.

The suspicion's other half, the map of a node that is left over from an earlier cluster with the same id, is [evidence of a loss](B136-founding-over-a-lost-commit.md).

**Test.** `status_does_not_take_another_node_for_the_member_at_its_address`.

**Cost.** A second connection to a node that also gets other requests of the monitor.
