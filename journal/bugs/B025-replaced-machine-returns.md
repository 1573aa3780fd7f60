# B25: A replaced machine that returns forms a second quorum

Found by the independent test of membership. Node 3 was cut off and replaced at its address, as the manual says. The old machine
returned, and one partition then separated node 1 and the old machine from node 2 and the new one. Both sides served, and a program
completed twice.

## Cause

The rejoin assumes that the node's previous process has ended. Peers took alternating boot ids for restarts, and counted both processes.

## Fix

A process has a generation, and each peer logs the latest process of every node before it answers its rejoin query. It ignores the Raft
messages of all others (`raft/processes.rs`). A separate, timed rule decides which process stops (`node/admission.rs`).

| Question | Rejected | Chosen |
|---|---|---|
| Who records the process? | The cluster map: the metadata shard may be waiting for this very node. | The peers that a rejoin asks anyway. |
| What is identified? | A disk: a copy has the same id. | A start. |
| Which process counts? | The last to ask. Two that reach the peers in opposite orders both rejoin (model). | The highest generation. A refused process may raise it, and then rejoins every shard again. |
| A peer loses its disk | | Answers carry the table, and an answer of a superseded process is void (model). |
| A learner does not ask all members | The table in every message: up to hundreds of bytes. | The table travels with configuration entries and snapshots, and a candidate must have the entry of its configuration. This part has no model. |
| Which process stops? | The earlier one: an old machine that reboots would displace its replacement. Any refused one: an old disk is always refused at first. | The refused one, once the admitted one has answered a challenge, or if all peers of a shard have replaced it. |

An empty disk takes its first generation from the clock. Without that, an old machine displaced a replacement whose shards had all moved to other
peers. The clock affects only which process stops.

The model refuted my first design. A rejoining peer answered, lost its disk before any other node knew its process, and came back with a lower
generation, so nothing showed that its answer was void. Such an answer now counts only in a second round. I had expected to need three rounds,
and the table in the queries; the model showed that two are enough. A search with three restarts then showed that a round
with a void answer must not count as the first. With that rule, the same search ran for 20 minutes without finishing.
It passes with two restarts (18.8 million states), and with two racing replacements and one restart (56.3 million).

The simulator has the fault (`--replacements`). Two of its first 500 seeds stalled because a third node restarted while the old machine still led,
and the old disk was then lost. That is the [known stall](../decisions/lost-shards.md#two-stalls-that-stay) after two failures, and now counts as such.

## Two cloned nodes: no fix exists

Nodes 2 and 3 are cut off from node 1 and keep running. Clones of both start beside node 1.

- The originals receive exactly what they would after a failure of node 1, so they must commit.
- Node 1 and the clones receive exactly what they would after a restart of nodes 2 and 3, so they must commit too.

No message crosses, so any rule that stops one side also stops the cluster after that ordinary fault. A lease would have to come from
node 1, which would make it a single point of failure. Only the disk can tell the cases apart: a file copy is recognized, and
then needs an intact witness or the operator, but a block-level clone is identical.
The second reading confirms this: a hardware id would not help, since a volume that moves to another machine is an ordinary restart.

**The host's id.** That last argument holds only for volumes that move. So `provenance.json` now has checksums of the host's identifiers, and a disk on another host
counts as a copy. Two clones are then two copies, and wait for the operator. `--exclusive-volumes` turns this off, and the Kubernetes manifest passes it. The DMI UUID
alone would not do, because only root can read it, and a clone may keep `/etc/machine-id`; so the permanent addresses of network cards count too. Only identifiers that both
starts could read are compared. Clones with the same identifiers are a contract in the manual. The tests are `clones_of_two_running_nodes_on_other_hosts_form_no_second_quorum`,
`clones_of_two_running_nodes_with_their_host_ids_form_a_second_quorum` and `disks_on_other_hosts_need_the_operator_unless_volumes_are_exclusive`. No real clone of a machine was tried.

## Tests

`meshvm-model/src/replacement.rs`; `replacements.rs` among the simulator's lockstep and scripted tests, and in `crates/meshvm/tests/recovery`.

## Cost

A node with an empty or old disk starts up to two election timeouts (0.5 s) later. Overlapping restarts take one more round trip. A consensus message
has about 12 more bytes. If an old machine reboots while its replacement is silent, it can take over, and the replacement then stops instead.
