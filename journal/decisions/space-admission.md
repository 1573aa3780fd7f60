# Admitting entries and checkpoints to a full disk

## Problem

B1336 to B1340: the commands that free a disk ended all nodes. Each writer had its own check of the space, or none. The estimate counted logical bytes, but LMDB copied over 60 MiB of pages for a deletion of a few megabytes.

## Decision

All bytes of the core reach the disk as an entry or as a checkpoint, so each of those has one admission (docs/architecture/disk-space.md). The thresholds of the writers remain, but only as priorities.
The options were compared by reasoning, except where they have numbers.

| Question | Chosen | Rejected |
|---|---|---|
| The pages of scattered keys | Partial checkpoints, with the marker that format version 3 had for records. Earlier releases replay it, at worst with an unused key ([B1492](../bugs/B1492-previous-release-keeps-a-retained-input-key.md)), so it needs no version. | Counting a page per key, and pacing each deletion: one entry of an existing log can need 16 MiB, and a checkpoint logs all unapplied entries again. A redo log inside LMDB: it is a new format, and writes each value twice. |
| Who divides a checkpoint | The core, so the simulator crashes between the parts | The store thread: the core's snapshot would keep LMDB from reusing any page. |
| The bound | Three pages per scattered key, at most twice the store | Counting leaves: a deletion also rewrites each following value of up to 4 KiB, so that can be 40 times too low. |
| A checkpoint that does not fit | It does not begin. | Aborting it: the frozen memtables, their files and the copied entries would all have to be merged back. |
| Queued programs of a deleted job | A minimal result each, from one command per range | No results: `job undo` closes a job too, and readers count on a list without gaps. Reserving their space at the launch: 45 MB for 350,000 programs, on a disk of 256 MiB. |
| When to use ranges | Below the reserve | Always: traces would lose cancelled children for no need, and restored programs and backups need the other path anyway. |
| Free pages | Holes | Only compactions: one needs as much free space as the data that remains. |
| A ballast file | 4 MiB. [Full disks](full-disks.md) had rejected it, because a program that still writes takes it too. One that has failed on the full disk does not. | |

## Results

Real processes of a development build, on tmpfs of 256 or 320 MiB, on a loaded machine; one run each.

| Scenario | Result |
|---|---|
| The five scripts of B1336 to B1340 | No node exits. In that of B1336, `data.mdb` grows by 5 MiB instead of over 60. |
| The directories that B1336 has left to the previous release, with 4 MiB more | All start and serve a read, and both jobs are deleted. |
| The same for B1338 | They start and serve a read. After `cluster upgrade`, the deletion takes 15 s. |
| Another program fills all three disks to the last byte during a job | No node exits, and `job delete` takes 13 s. |
| `job cancel` of 279,000 queued programs on paused disks | It ends within 32 s, and takes about 20 of the 30 MiB that were free. |

The main job pays a few comparisons per entry and per written key, one more `statvfs` per checkpoint and per allocation of the log, and 4 MiB of disk per node. Its time was not measured.

## What failed

- With a trace, the result of a cancelled program was larger than its launch, so a simulated deletion stalled after 5,409 of 12,000 programs.
- A node whose checkpoint was blocked reported no free space, so each range had one program, and a deletion had not ended after 200 s. A step now has at least 128 KiB.
- The simulator's `CorruptLog` cut a log below a partial checkpoint, and the node reported damage, as it does below a complete one. That fault models an undetected loss, so it now cuts only behind both.
- Followers dropped entries while they wrote their own checkpoints, and the leader's short log ended before they had caught up. A deletion now waits for them.
