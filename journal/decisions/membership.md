# Moving replicas when no disk can be trusted

## Problem

Nodes join, leave and die, so Raft groups must change their members. But after every start a replica assumes that its
disk may be empty or old, and asks its peers what it has lost (replication.md). With moving replicas, the list of
peers is itself on that disk. One rolled-back node and two stale, removed ones are a complete old group.

## Options

Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| Who knows the members? | The metadata shard alone. It would be on the path of every restart, and it moves too. | Each shard's log. The map holds a target and a copy of the last committed configuration. |
| How do they change? | Joint consensus: both halves need a quorum, and there are more states to ask about. | Learner, four voters, three voters. The same four nodes are members throughout a move. |
| When does a change take effect? | On apply, as raft-rs does it. That depends on a commit index that a restart may lose. | On append. The configuration is a function of the log, and raft-rs is told the result. |
| Whom does a starting replica ask? | The members in its own map. | All members of the latest committed configuration that any answer names, and of the later ones in any answer's log. |
| How does a learner start while the node that it replaces is dead? | Skip the questions on a blank disk: a wiped voter looks the same. Bind the promotion to its boot id: until it hears of that commit it could not vote, so losing the leader would stall four voters. | The old voters commit its nonce in the entry that makes it a learner. |
| Who detects a death? | Heartbeats from all nodes to the metadata leader. | Shard leaders, which already have heartbeats, report after the timeout. |
| Backup | A fence on all shards: a crashed client would leave the cluster read-only. | Copy, and verify that no shard accepted a launch or an import. It cannot run during a job. |

Asking suffices because each change is committed on at least two members of the previous configuration, one of which
has kept its disk. A node that has deleted its replica answers with the configuration in its map, and deletes only when
that is as recent as its replica's.

## Failures in the simulator

Half of the seeds add, drain and remove nodes under all faults, with a rebuild timeout of 0.3 to 8 s. All of these
were stalls; no seed lost or repeated anything.

| Symptom | Cause | Fix |
|---|---|---|
| No election, with all four nodes up | The floor came from the learner, which alone had an entry that the leader had not synced. | Only voters' logs count towards the floor. |
| A move never ends after a death | The leader kept a live voter because another was silent, and the planner waited for that move. | The wait ends when the map marks the silent node dead. |
| Offers go to a node that cannot receive (2 of 40,000 seeds) | Its periodic reports counted as a sign that it answers. | Messages from timers do not count. |
| Three nodes keep an old map and drop a new node's messages | They shared shards only with one another, so no heartbeat brought the map. | Nodes also poll a random member, at once when they meet an unknown id. |

Reading the code found one more: a delayed map could make a node delete a replica whose log had just added it again.

## Measurements

- 20,000 seeds pass, with 17,557 joins, 418,434 proposed configurations and 87,675 deleted replicas.
- Planted bugs that the simulator catches: ignoring later configurations in answers, a follower that keeps its old
  configuration, deleting a replica early, and not logging the map. Admitting a learner without its nonce was missed in
  4,000 seeds. It is caught since some seeds time four faults by the steps of a move (`move_faults.rs`).
- The planner alone, growing from 400 to 500 nodes with 1,601 shards: 901 copies, then 9 or 10 replicas, 2 to 4 leaders
  and 4 to 9 peers per node.
- One run on loopback with TLS, a development build and a busy machine, with 49 shards and 300,000 records: a fourth
  node had its 36 replicas after about 9 s, and removing a dead node with 37 replicas took 4 s.

## Known limits

- A restart next to a dead, not yet replaced member stalls that replica, as it does without moves.
- A map is sent and logged whole, so a change costs bytes in proportion to the square of the cluster's size.
