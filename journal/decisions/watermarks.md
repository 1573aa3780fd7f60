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

## Evidence against only one of the two disks

C is down, A and B commit a write, and both go back. Only A has another running peer, D. There are two cases.

**D has heard from A after the write.** That was silent at first, although A knew B's position ([B700](../bugs/B700-one-observed-disk.md)). Now A relays it, and D exposes both disks.

**D has heard from A only before the write.** No design can stall this without also stalling a single old disk. Take two runs:

1. A and B are copied. A commits in another shard, and D logs A's position. D is cut off. A and B commit the write, go back to their copies, and restart with C.
2. The same until D is cut off. B then loses power with the disk of its copy, A alone goes back, and they restart with C.

Nothing that depends on the write has reached a third node, so every disk and every running process is the same after both runs, whatever the messages carry. Run 2 has lost no commit:
it is one old disk beside a restart, which serves if a shard on other disks is intact. So run 1 serves too. "Silent only if no answering node has logged a lost position" is therefore
too strong, and the contract counts only what a node has heard since the lost write (`rollback_is_silent_if_only_an_earlier_position_of_one_disk_was_observed`).
Run 2 could wait for the operator instead, but then so would every empty disk beside a restart.

An old disk that only the audit exposes needs no intact witness. Such a witness is no further evidence, since the audit has already heard every shard. It only selects the clusters in which
one lost disk beside a restart goes to the operator, and on three nodes every rejoin hears all nodes anyway.

| Option for the first case | Verdict |
|---|---|
| Relay the watermarks of all peers once per second | Built. A founding ring gives each node four peers, so that is three watermarks per peer and second. It grows with the square of the peer count. |
| Relay them only while some peer is silent | Rejected. If only the link between B and C is cut, A sees no silent peer. |
| Relay relayed watermarks too | Rejected. Every node would log every node, and a commit involves only direct peers. |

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

- **Independent random faults test the audit's rule.** With that rule removed, about 200 unrestricted seeds passed. Two disks must go back to one moment while the third is down, no transfer
  may expose that, and their rejoin must end before a witness is heard. Three in 13 unrestricted seeds now begin like that. Of the first 61 of those, five fail without the rule, and none with it.

## The cost

A heartbeat has about 20 more bytes. A node appends at most one record per second, of about 20 bytes per peer, and per peer of a peer, whose log has grown, and none while the cluster is idle
(`idle_nodes_stop_logging_watermarks`). An audit response has the same bytes for each of those and for each former one, and an audit takes one more round trip to the voters. These sizes
are computed, and no large cluster was timed. On three nodes, a power cut during the rebuild of a disk now needs `accept-disks` until all its shards have caught up, not only one.
