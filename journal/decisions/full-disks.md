# Full disks

## Problem

Free space reached neither placement nor admission. Six nodes in three zones had disks that were 65 to 69% full, and no client wrote. One node died, and the rebuild made 3 of the other 5 exit; 12 of 25 shards served.
An import into three equal disks was accepted up to 99%. Then all nodes exited, two exited again at their restart, and neither a read nor `job delete` worked.

## Decision

One reserve, of which each kind of work may use a different part (docs/architecture/disk-space.md). The options below were compared by reasoning, except where they have numbers.

| Question | Chosen | Rejected |
|---|---|---|
| The size of the reserve | A tenth, from 64 MiB to 2 GiB | A plain percentage. With 15%, a shared disk of 252 GB with 16 GB free would refuse everything. |
| Running programs | They continue to half the reserve, and then pause. Cancelled ones end. | Letting them run: a job can write without limit. Failing them: a result would depend on a fault. |
| Deleting records | A program that refers to `delete` and to no other write is admitted. | Refusing all launches: only programs delete records. |
| How placement learns of space | The metadata shard asks while it has moves. | Periodic reports: a stable cluster sends that shard nothing. Reports only from nodes that are nearly full: an empty node with a small disk does not know that it is. |
| A node without a report | It counts as having room, and its report may cancel the copy. | Excluding it: a join would plan no move, and `cluster wait` would return at once. |
| The log | Its checkpoint interval, retention and segments shrink with the free space. | Fixed sizes: the default log of 1.3 GB alone would fill a small disk, and two segments of 64 MiB nearly fill one of 150 MiB. |
| An import of a URL that meets a full disk after its decision | It fails, and says that some rows may be stored. | Waiting: its temporary files are a part of what fills the disk. |
| A ballast file | None | It would let a node start on a disk that another program has filled. That program would take the freed space too. |
| Moving replicas off a full node | Left to `node drain` | It needs a placement by bytes that provably converges. |

## Results

Real processes of a development build, on tmpfs; one run each.

| Scenario | Before | After |
|---|---|---|
| One of 6 nodes dies among disks that are up to 70% full | 3 of 5 exit | None exits, all 25 shards serve, and 20 of 20 reads succeed. No copy starts. |
| Imports, one of 6 disks has 150 MiB | That node exits | Refused after 240 MB, with 34.7 MB free of a reserve of 39.3 |
| 400 MB into 3 disks of 400 MiB | All exit | They fit, compressed, into 71% of each disk, so this no longer reaches the reserve. |
| 470 MB into 3 disks of 200 MiB, from a URL and through a client | Not run | Both are refused. Nine jobs then deleted the records, and the free space rose from 31 to 126 MiB. |
| A job that writes without limit, on those disks | Not run | It paused at 18 to 24 MiB free. Reads and a restart worked. 14 s after `job delete`, 133 MiB were free. |

## What failed

- The first estimate counted an entry once, and only when it was in the log. A follower that was catching up used 532 KB of a simulated disk of 409 KB. An entry now counts for the log and the store, from its arrival on.
- A compaction had to leave a tenth of the disk, so it would never have run when deleted jobs' space was needed. It may now use the reserve if the node is below it already.
- On the disks of 200 MiB, merges were abandoned repeatedly while the job was paused, because one part of a merge did not fit between a half and a quarter of the reserve. Deleting the job ended that.

## Limits

The simulator's random seeds check answers and recovery under refusals, pauses and dropped entries. Their reserves are smaller than single requests, so only the lockstep tests check that no node exceeds its disk.
`meshvm chaos` lowers the measured free space through a file, because a small file system needs root.
