# B255: A leader that accepted no new connections served nothing

- **Found by:** the independent test of the core under faults.
- **Symptom:** A firewall dropped the new connections to one node and passed the established ones. The node kept its leaderships, and jobs failed until the repair,
  unless another job had run in the last minutes.
- **Cause:** Gateways and hops use the transfer lane. Only a node with a message opened that connection, and it closed after 5 to 10 idle minutes.
- **Fix:** Two nodes that exchange heartbeats keep their transfer connection open, and either opens it again within 2 s. Other nodes reach the leader by a detour
  through those. The job now ends on 3, 7 and 20 nodes.
- **Test:** `gateways_reach_a_peer_that_accepts_no_connection`.
- **Cost:** An idle node has one more connection for each node with which it shares a shard. `cluster status` still lists the node as not answering.
