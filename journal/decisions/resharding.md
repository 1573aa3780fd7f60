# Resharding with one switch of the whole layout

## Problem

The shard count was fixed at the founding. After growth from 4 to 24 nodes, 8 of them ran no stop. The design proposed to move one range of the partition hash at a time: each ledger lists its ranges, the map is only a hint, and
the files of a range are copied by tasks.

## Decision

A reshard creates a [new layout of new shards](../../docs/architecture/resharding.md), and one version of the map makes it the owner of everything. As in the design, ids, sequence numbers, outboxes, links and homes never move, the old shard
forwards a late hop as a transfer of its own, and locks end before the freeze.

| The design | What is built | Why |
|---|---|---|
| A `Handover` and an `Adopt` entry for each range | One version of the map, and a fence in each ledger | Cuts, backups, restores, feeds, undo, imports, delegates and caches each assume that all shards agree on the owners. With one switch they need only exclude that instant. With many, each needs a protocol for a range in transit. |
| Ranges of any size | Equal ranges | `locate_partition` stays a multiplication, and a restore merges the files of a backup as before. The manifest only counts the retired shards. |
| Tasks copy record files | The source's leader sends pages, and then follows its history | Files are sorted by partition name, so a range is a scan of all of them anyway. The history already names every later write, also for a new leader, and the undo needs it at the target. |
| Only the moved part is copied | Everything is copied | Growth by a factor of two or more moves at least half. A new shard has no state to merge, and a cancellation only deletes it. |

## When a reshard starts

At first, the metadata shard's leader started an automatic reshard 3 s after any join that left fewer than 2 shards per node ([B1101](../bugs/B1101-automatic-reshard-depends-on-the-leader.md)).

| Question | Chosen | Rejected |
|---|---|---|
| Which joins count | Those that make the cluster a third larger than at its last reshard, or than before its first join under this release | Any join: a cluster that had grown under 0.2.0 would copy all records after the replacement of one node. Only the join that crosses the threshold: a failed reshard would never be repeated. |
| Who may turn it off | Any node, because the leader asks all | The leader's own flag: the result depends on an election. A setting in the map: it needs a command and a route for what a flag of the joining node can say. |
| Outages and upgrades | 30 surveys in 30 s must find all nodes answering, with one release | Waiting for dead nodes too: a large cluster often has one, and its replicas are rebuilt already. |
| Disk space | The survey has the sizes, and the operation fails before it creates a shard | Only failing at a full disk: by then the node refuses imports and launches. |

Joins that are over 30 s apart can still cause several reshards. Each more than doubles the count, so growth from 4 to 32 nodes has two at most, and then ends with 76 shards instead of 128.

## Costs

- The cluster needs the space for a second copy, and all shards freeze at once, although briefly.
- Retired shards stay for ever, as the homes of their jobs. They weigh nothing in the placement, but a request for all shards also goes to them, and their loss needs `cluster recover` like any other.
  The automatic reshard at least doubles the count, so it leaves fewer retired shards than current ones. Repeated manual ones have no such bound.
- The switch waits for a moment without an export, a backup or another operation. Afterwards, cuts wait until the retired shards have deleted their history page by page.
- The copy yields to checkpoints like an import. It does not catch up on nodes whose disks cannot even follow the jobs.
- An import that spans the switch sends the rest of its rows in small imports, and is slower.

## What the tests found

| Found by | Problem | Rule |
|---|---|---|
| The model | A source sent its settings before its fence was committed, and a later leader changed them. | The settings follow the commit. |
| Seeds with a silent node | A new shard starts only if its three nodes reach each other, so the operation waited for ever. | The shards are founded on nodes that have just answered, with up to five attempts. |
| A seed beyond the promise | A delegate diverted a stop to a shard that its node led, which was a target. A cancellation would have lost that program ([B1035](../bugs/B1035-target-of-a-reshard-takes-custody.md)). | A target runs no stop before the switch. |
| A seed with two active nodes | The automatic reshard failed, and started again without end. | The request ends when its operation starts. The next join repeats it. |
| Reading | An audit may defer its comparison with a stalled shard. A cancellation deletes a target, so that comparison would never end. | The audit waits for a stalled target. |

## Measurements

Growth from 4 to 24 nodes on one shared machine, with a debug build, 16 shards before and 96 after, beside a job and calls:

| Load average | Duration | Freeze | Stops per second, as a share of those before | Nodes that run stops | Busiest node, and largest store, over the mean |
|---|---|---|---|---|---|
| not recorded | 9.6 s | 36 ms | 0.89 | 24 | 1.11, 1.48 |
| 140 | 21.2 s | 141 ms | 0.45 | 24 | 1.15, 1.27 |

Both runs had no violation. The second has the checkpoint that now ends the operation. Its share says little, because the 20 new nodes took their CPU time from an overloaded machine.

### 16 million records

Four nodes on one machine, from 16 to 32 shards, with release builds and one run each. The load average was 110 to 190 on 32 cores, and the nodes got about 2 cores together. The jobs were `bench main --remote --programs 1000`,
one after the other, and took 2.1 to 2.3 s before the reshard. No check found a violation. One check failed with "repeat the command", because it read the shards without a cut during the switch.

| Build | Copy | Freeze | After the switch | Nodes' CPU time | Anonymous memory of a node | Record files before, at most, after | Jobs during the copy |
|---|---|---|---|---|---|---|---|
| Tombstones for the old records | 90 s | 41 ms | 45 s | 238 s | 444 MiB | 1,254, 2,962, 1,795 MiB | none ran |
| `DropRecords` | 99 s | 51 ms | 2 s | 203 s, with the jobs | 416 MiB | 1,311, 3,039 MiB, not measured | 9 to 18 s |
| The same, with an adaptive rate | 167 s | 45 ms | 4 s | 248 s, with the jobs | 373 MiB | 1,329, 3,030, 1,789 MiB | 13 to 28 s, and in the last minute 3 to 11 s |

- The freeze is the time between the proposals of the freeze and of the switch. The field `frozen` of the log has 3 to 16 ms, because it begins when the leader next looks at the committed freeze.
- The copy takes about 10 s of CPU time per million records, for all three replicas. An import of them takes 4.2 s, because it installs finished files. Two thirds of a sample were in the thread of checkpoints and merges.
- The copy peaks at 1.4 times the size of the old files, so the check of the disk space asks for twice that size.
- Deleting the old records with tombstones took half as long as the copy, and exports waited for it. One command now drops the files.
- **Tried and removed** (5a7ba10b): a source halved its rate after each refused page, and raised it by 2% per second. The guess was that the copy keeps the checkpoints lagging, which leaves each job a small quota.
  The jobs recovered only after 110 s, and lost more time in all. On this machine the nodes may simply have lacked CPU time.
- **Not tried:** sending record files instead of writes. A page of 1 MiB that is divided among 8 targets gives files of about 20 KB, and no merge joins small base files that no delta overlaps.
