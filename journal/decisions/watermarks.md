# Watermarks: evidence per node that a disk has gone back in time

## The problem

A rejoin and an audit judged a disk in each shard separately, although a disk goes back for all its shards. With six nodes, one down,
and two disks restored in place from before an import, the cluster was healthy with 524 of 600 records, in 3 of 3 runs (B478). Three nodes
had run throughout, and had exchanged heartbeats with both disks after the snapshots.

## The options

| Option | Verdict |
|---|---|
| Heartbeats carry the process and the synced log position, and peers log them | Built. No sync and no message per hop. |
| A witness shard per shard, which logs its latest receipt each second | Not built. It adds a commit per shard and second, and its evidence is no newer. |
| Commands commit their receipts at witnesses before they report success | Not built. It would be exact for imports and runs, but needs the witness shards, and three nodes have none. |
| A witness directory on another device | Not built. It is the only help for three nodes of which one is down. |
| Every overlapping restart waits for the operator | Rejected: a power cut must need no operator. |

## The rules

`meshvm-model/src/watermarks.rs` has one disk with two shards, a snapshot, power cuts and one peer. It checks that every loss that a
watermark covers is detected, and that no current disk counts as old: 116,760 states with two processes, 4,777,347 with three. With two
peers it had 2,000,372 states for two processes, and they are independent. Each of these eight changes fails:

| Change | Failure |
|---|---|
| Peers keep only the latest process | The old disk's first heartbeat erases the evidence. |
| No record of where a process has ended | The next process reuses the lost positions. |
| Superseding after one shard, before the shards are confirmed, or before that record is durable | The evidence is gone when an audit needs it. |
| No supersession | A rebuilt disk is old for ever, and two of them stall their shard after the next power cut. |
| A watermark before the process's record is durable, or of an unsynced position | An ordinary power cut raises an alarm. |

The model leaves out the audit, which the simulator checks. A node's own watermark stays before its records of other nodes' watermarks.
Otherwise idle nodes would log each other's records for ever.

## What two old disks mean

They do not prove that this shard has lost a commit, so they are not the lost quorum of a rejoin, which only `cluster recover` ends.
A directory that is put back after its node has run on an empty one lacks that process's watermarks too. So the shard waits, says why, and
`accept-disks --force` ends that as well as `recover`. One old disk counts as a copy in its rejoin: beside another restart, the shard needs a witness on other disks.

## What failed

- **The leader compares a voter's timeline.** The timeline may be older than a watermark of the voter's next process, which is a false alarm, and
  the verdict would end with the node that has the evidence. So the voter compares, and logs the verdict.
- **Only the audit collects watermarks.** It waits for two replicas per shard, so on three nodes it could miss the third, which has the only evidence.
  Rejoin messages now carry the recipient's watermarks, and every current peer answers a rejoin.
- **The audit waits until two voters are shown to be current.** With one old disk and a voter that failed just after its rejoin, the shard stalled:
  6 of the 7 failed seeds that were traced, of 10 in 800. A silent voter is now judged by the timeline in its last rejoin message.
- **The audit ends once two voters are current.** A shard that waited for the operator was then confirmed when the old disk's node restarted
  (2 of 200 unrestricted seeds). It now needs a verdict on every voter.

- **The audit treats one old disk as a lost one.** A disk that went back after a power cut, while its shard was still unconfirmed, then needed the operator although no
  restart overlapped it. Leaders also disagreed on which shards were intact witnesses (seeds 574 and 909 of 1,000 unrestricted ones). Now only a rejoin decides that, and the mark carries it.

## The cost

A heartbeat has about 20 more bytes. A node appends at most one record per second, of about 20 bytes per peer whose log has grown, and none while the cluster is idle
(`idle_nodes_stop_logging_watermarks`). An audit response has the same bytes per present or former peer, and an audit takes one more round trip to the voters. These sizes
are computed, and no large cluster was timed. On three nodes, a power cut during the rebuild of a disk now needs `accept-disks` until all its shards have caught up, not only one.
