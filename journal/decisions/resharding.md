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

## Costs

- The cluster needs the space for a second copy, and all shards freeze at once, although briefly.
- Retired shards stay for ever, as the homes of their jobs. They weigh nothing in the placement, but a request for all shards also goes to them, and their loss needs `cluster recover` like any other.
  The automatic reshard at least doubles the count, so it leaves fewer retired shards than current ones. Repeated manual ones have no such bound.
- The switch waits for a moment without an export, a backup or another operation. Afterwards, cuts wait until the retired shards have deleted their records page by page. On very large shards that can exceed the 120 s of an export.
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

Not measured: the time of the main job after growth from 4 to 32 machines, and any reshard of more than a few hundred megabytes. The freeze should not depend on the size, because only the last writes remain.
