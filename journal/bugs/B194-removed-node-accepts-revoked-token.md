# B194: a removed node committed writes of a revoked token (partly fixed)

Found by the independent test of the fixes to jobs and tokens. For up to 2 s after `token revoke` had succeeded, the HTTP API
of a removed node that was still running stored records with that token.

**Cause.** A revocation waits only for members. The HTTP API checks its node's table, and forwards with the cluster's token.

**Fix.** A node that is not in its own map answers HTTP requests with a named token with 503.

That missed a node that was down or cut off during both its removal and the revocation, or that returned on an old disk. So the
connections of a node's HTTP API now name the version of its tokens, and a node with a later one answers `Busy`, as it does for gateways.
The request waits until its node has the map, and the revocation then ends it. Every `DELETE` was exempt from that; now only a
token's own revocation is.

**Still open** is what such a node answers by itself, which is its status, map and metrics. It cannot be told from a member whose peers are
down. That one must accept valid tokens, as `revocation_reaches_open_connections_gateways_and_restarted_nodes` requires, or monitoring
would fail in every outage. The expected failure is `node_that_has_missed_its_removal_refuses_a_revoked_token`.

The second reading refutes that no fix exists. A restarted node could refuse named tokens until a quorum has confirmed its map.

**That was tried, and undone.** The node loaded its named tokens only once one of its replicas had rejoined. The expected failure then passed, but:

- `revocation_reaches_open_connections_gateways_and_restarted_nodes` failed. Its last step and the expected failure start a lone node in the same state, so no rule passes both.
- After a power cut of three nodes from which two returned, a named admin token could run neither `cluster status` nor `cluster accept-disks --without-node`,
  which ends that outage. Both work without the change. Locking out an operator is worse than showing the metrics of a removed node.

A node that is cut off without a restart would also need a lease.

**Tests.** `test_removed_node_refuses_named_tokens` and `test_node_that_misses_its_removal_and_a_revocation_writes_nothing`.

**Cost.** Only the cluster's token can read the metrics of a removed node. After a change of the tokens, each HTTP API opens new connections, and
that of a node which hears no peer serves no data until it does.
