# Unconfirmed shards

## Problem

Copy node 2's directory, kill node 3 and finish a job. Restart node 1 empty, node 2 from the copy and node 3 intact. A repeat
of the job ran again: on 3 nodes because no disk had evidence, and on 4 because the [audit](lost-shards.md#old-copies) took any
replica's answer, and stopped waiting for node 4 after 1 s. Its trigger was also volatile, so one more restart skipped it.

## Options

Only the chosen options were built in the product. A model refutes each option that is labelled "model".

| Question | Rejected | Chosen |
|---|---|---|
| What marks a shard? | Only an empty disk beside a restart. Two old copies would then serve before a late node 4 had answered. | Any two overlapping restarts. An empty or old disk additionally needs an intact witness. |
| Where is the mark? | A log entry: it must be durable before any vote. An epoch: raising it costs an election. | Three counters beside the vote, merged by their maximum from every Raft message. A vote without them loses a commit (model). |
| Who answers? | Any replica (model). Only serving leaders: after a power cut there are none. | An elected leader, and one more voter in its epoch. |
| When does a shard serve? | After a timeout (model). Once nothing contradicts it: only another shard on the same disks may be contradicted (model). | Once every marked shard has been compared. |
| Does a blank learner count as empty? | Yes: one restart during a move would then need the operator. | No. A promotion is on three of four disks. |
| Does a founder count as restarted? | Never. The model found a wipe during `cluster init` that lost a commit unmarked. | Once the shard has an entry. So a new cluster runs no audit. |
| Traffic | A request per pair of shards: 256 million at 16,000 shards. | A request per pair of nodes and pass, with 32 in flight per node. |

The price is availability. After a power cut, one node that stays down stalls every shard, not only its own, until it is
started, empty if necessary, or the operator runs `accept-disks --force`.

## Traffic

A simulated power cut of the whole cluster, without relays. With 4 shards per node, all served within 1.5 s of the cut.

| Nodes | Shards | Requests and responses | Per node |
|---|---|---|---|
| 100 | 400 | 65,396 | 654 |
| 400 | 400 | 696,187 | 1,740 |
| 400 | 1,600 | 727,235 | 1,818 |

4,000 nodes were not run. At the same 2.3 passes they would take 18,000 messages per node. While shards are stalled, a node
repeats about 32 requests per routing timeout.

## Classification of unrestricted seeds

Before this work, 40 of `meshvm-sim --unrestricted --count 2000` failed. The simulator now notices when no disk has a shard's
last commit. When that shard next serves, it opens a copy of every disk, applies even the uncommitted entries, and fails the seed
if any contradicts the shard. It uses the audit's own comparison, so it checks who is asked and when, not what counts as evidence.

Between 5 and 11 of the 2,000 seeds, depending on the commit, break a promise after a rollback without evidence. The sweeps
also found these defects, which are fixed:

| Failure | Cause | Fix |
|---|---|---|
| A replica never caught up, and a real-process test reproduced a disk that diverges when it is put back. | The shard had reused the ids of its entries, and Raft compares no applied entries. | A rejoin query carries the last applied entry and its checksum. The recovery prefers that disk if the shard has not served since. |
| The recovery never finished. | A shard had left all voters in the map while the metadata shard was stalled. | A move begins only once the map has the previous one. |
| The recovery never finished. | Only a removed node had the last map. | It passes the map on too. |
| Two maps had one version. | An unconfirmed metadata shard had kept its log through a recovery. | It is overridden. |
| The recovery found nothing to do. | One of two empty nodes missed the request, and the other counted towards a quorum. | It does not count. |
| An audit never ended, in a seed of the default mode. | Old answers of a dead leader and of a deleted replica could form a quorum for ever. | The highest epoch counts. |

A mark that is not restored at a start passed 450 seeds, so only a real-process test covers its durability.

## Reused generations

The model with three faults and marks failed from the commit that added marks. Old disks have lost their marks, so they raise a
generation that the lost history has confirmed. A replica that still had that confirmation cancelled the new mark, and the shard served
without an audit. It takes an earlier confirmed mark, two old disks, and a third replica that heard of neither.

The product stalls on the model's first path, because an answer includes the positions that its sender has heard. Adding that to the
model would have hidden the defect: with one delayed heartbeat, the core in lockstep served without an audit too.

| Option | Outcome |
|---|---|
| A replica that has answered a query during its rejoin raises the generation too | Not built. It misses a delayed heartbeat to the third replica. |
| The clock as a lower bound of the generation | Not built. No promise may depend on a clock. |
| A set of random ids in place of the counter | Not built. It would be complete, but every Raft message would carry the set and its confirmed ids. |
| Restrict who passes a confirmation on | Chosen. It changes no format. |

| Rule | Without it |
|---|---|
| An unconfirmed replica takes a confirmation only from its leader. | The model fails with 2 epochs and 3 faults. |
| An unconfirmed rejoin answer revokes the confirmation in another. | The same. I had expected the replica's own disk to be enough. |
| An unconfirmed vote revokes the candidate's confirmation. | The model fails with 3 epochs and 3 faults. |
| An unconfirmed leader revokes its followers' confirmations. | The model passes with 2 epochs, but has no delayed heartbeat. In lockstep, a follower stays confirmed, and could be elected. |

The model also lacked the mark in a request for votes, which the core has always sent and logged before it votes. With that and the four
rules, it passes 78.7 million states with 2 epochs and, in one run of 11 minutes, 292 million with 3. Each rule has a planted bug.

The price is a second audit, or a second `accept-disks`, if the leader fails while a voter knows of the mark but not of its confirmation.
That is normally one heartbeat. One case remains: a replica that has raised the mark takes a confirmation from a message that the lost
history's leader sent before its restart, if that arrives after the rejoin. Only the set of ids would close it.

## A current disk that counted as old

Simulator seed 24418 stalled a cluster with one data shard, although no disk had lost anything. A restarted follower answered a rejoin query,
and then caught up. The leader's answer came later, and named an entry that all three had by then. So the first answer looked like that of an
old copy, and the mark required a second data shard to confirm it.

| Option | Outcome |
|---|---|
| Only a replica itself decides that its disk is old | Not built. Two old disks would no longer stop the shard at once. |
| Drop such an answer once, and ask again | Chosen. It is as safe as a lost message, and delays the rejoin by a heartbeat. |

A delayed duplicate of the first answer can still cause the stall, which `cluster accept-disks` ends without a loss.
