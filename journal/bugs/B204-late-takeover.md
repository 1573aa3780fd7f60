# B204: One crash stalls shards, because a node that was rebuilt earlier rejoins again

Found by the independent test of the [fencing of processes](B025-replaced-machine-returns.md), which had caused it. A node returned empty and got shards with
other peers. When a later rebuild brought it to a former peer, that refused it. It rejoined all its shards, also those of the dead node, which stalled.

**Cause.** An empty disk started with generation 1, below the one that its former peers had logged.

**Fix.** Its first generation is the Unix time, so former peers admit it at once. That left an old copy which lacks a restart, and a clock that is behind.
So every 2 s a node tells each former peer which of its processes it knows. A process that this one outranks takes over as soon as all its current peers
are alive (`node/admission.rs`).

That left a former peer that is unreachable from the node's return until another node has died. Three rules now let the rebuild end before the takeover:

- A process that a new peer refuses defers its takeover while that would stall a working replica, unless one of its voters waits for that peer.
- Meanwhile neither of the two leads a move whose target has the other. The refused one could not add the peer, and a configuration from the peer would spread the refusal.
- A takeover follows only an announcement that comes two timeouts after the first, because a peer that has just died still counts as alive.

A node that dies during the takeover itself still stalls its shards, as during any restart.

| Option | Why not |
|---|---|
| Raise the generation without a rejoin | The model refutes it (`NoRepeatedRejoin`). Nothing shows that the known process ran before this one, and not beside it. |
| Rejoin without the dead node | The model refutes it (`OneAnswer`). |
| The clock at every start | An old machine that reboots would outrank its replacement, without a challenge if that is silent for one timeout. |

**Tests.** `empty_disk_outranks_all_earlier_processes_without_a_takeover`, `rebuild_brings_a_node_with_an_old_disk_to_a_former_peer`, and
`rebuild_brings_a_node_with_an_old_disk_to_a_former_peer_that_was_unreachable`.

**Cost.** One small message per former peer every 2 s. A cluster that has never moved a replica sends none. Until a deferred takeover, the two nodes exchange no
consensus messages, so their common shards need the third voter.
