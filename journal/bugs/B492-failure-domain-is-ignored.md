# B492: `--failure-domain` is ignored at a rejoin, and the Kubernetes manifest sets no zones

A cluster grew from 3 to 9 nodes without zones, as the manifest does. Each node then rejoined with its zone, which changed nothing and printed nothing. Without
one zone, 14 of 49 shards stalled, and status had reported a healthy cluster.

**Cause.** The domain was an argument of the join, and a join changes nothing for an address that is a member. The founders could not name one with `--peers`, and the members file is hashed into the cluster's id.

**Fix.** The domain is a setting of the node. While its map lists another one, the node reports it to the metadata shard's leader, which changes the map and plans as usual.
`cluster wait` compares the settings with its own map, so it does not return between a start and the moves. `cluster status` counts the shards that each domain's loss would stall.

| Option | Why not |
|---|---|
| A request of the command line before the start, like the join | The metadata shard may be waiting for this very node, and does not exist before `cluster init`. |
| An init container that reads the host's label | It needs a cluster-wide role to read nodes. Kubernetes 1.35 copies the label to the pod. |

**Tests.** `restarts_with_failure_domains_spread_every_shard_and_a_later_start_keeps_them`. In a third of the simulator's seeds with membership changes, each start draws one of four zones or none, and the run must end with every
shard in as many domains as possible. Those seeds do not check the balance, because zones of unequal sizes permit none. The manifest has not run on Kubernetes.
