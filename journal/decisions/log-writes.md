# The log: zeros ahead, and direct writes

## Problem

Two loads stress the log differently.

- On 400 one-core machines a node syncs 450 times and logs 12 MB per main job. There, 28 KB plus `fdatasync` cost 273 to
  286 µs of machine CPU and 513 to 644 µs of wall time into `fallocate`d blocks, and 53 to 86 and 146 to 153 µs into blocks
  that were written before. `O_DIRECT` changed little (233 to 240 µs, and 73 µs). The difference is the conversion of
  unwritten extents.
- On one machine, 32 nodes log 4.6 GB in 2 s. The first touch of new page cache was 17% of all CPU time.

## Small syncs

| Option | Outcome |
|---|---|
| Recycle discarded segments | Not built. A node discards its first segment after more than 256 MiB, which is 20 jobs. It would also keep up to 1 GiB of spare files per idle node, and a checkpoint could still be reading one. |
| A thread that zeroes ahead | Not built. It needs a lock against the writer, and syncs of its own. |
| **The sync that crosses the zeroed end writes the next zeros** | That sync converts an extent anyway. Zeroing cost 4 to 14 µs of CPU per 28 KB. A step covers 32 average group commits, from 128 KiB to 1 MiB, and none is taken above an average of 96 KiB, so a disk at its bandwidth limit writes nothing twice. Zeros already meant the end of the log, so replay is unchanged. |

`lone --nodes 6 --programs 100`, alternating, on a 32-core VM at a load average of 55 to 85, where only CPU time means much:

| | Nodes' CPU, s | Wall time, s |
|---|---|---|
| `fallocate` only | 3.55, 3.70, 4.13 | 6.8, 7.8, 8.3 |
| Zeros ahead | 3.37, 2.75, 3.50 | 6.6, 5.3, 7.0 |

## Bulk

`main --nodes 12 --programs 18000`, which logs 1.7 GB, alternating, at a load average of 70 to 110. The last two rows are a second series.

| Option | CPU of the log threads, s | Wall time, s | Read from the disk by the cores' threads, MB |
|---|---|---|---|
| Buffered | 3.26, 3.41, 2.92 | 6.6, 8.6, 7.6 | 0 |
| Buffered, and evicted after the sync | 2.93, 3.05, 2.57 | 7.5, 9.6, 7.9 | 45, 126, 50 |
| Every large group direct | 2.64, 2.54, 2.43 | 6.5, 7.0, 6.2 | 74, 72, 84 |
| Buffered | 5.88, 3.50, 6.56 | 10.0, 6.7, 12.0 | 0 |
| **Followers' runs of at least 64 KiB direct** | 3.32, 2.35, 2.18 | 13.5, 5.8, 4.9 | 0 |

Only a leader reads its entries back, so only its third stays cached. The last row's build also had unrelated changes outside
the log, so its wall time is not comparable. The price: after a failover during a bulk load, the new leader reads inputs and links
from the disk, and so do a follower's checkpoint and replay.

No page is written both ways: the partial pages at the ends of a run are buffered. The kernel's read-ahead is off, because it
could cache the zeros beyond the log's end during a direct write. The reader requests its own, up to the synced end.

## A huge page for direct writes

With huge pages for the whole heap, `main` used no less CPU time, but its launches ended 0.8 s earlier. The buffer of the direct
writes explains most of that. From ordinary pages, a request to the virtual disk has up to one segment per 4 KiB; from a huge page it has
one. The buffer grew from 1 to 2 MiB, and exists only after a node's first direct write.

`bench main --seed 1`, 32 nodes on an idle 32-vCPU VM, one binary with switches, alternating. All rows have the larger buffer.

| Option | Last launch acknowledged, s | Wall time, s |
|---|---|---|
| Ordinary pages | 3.74, 3.15, 3.21, 3.43, 3.47, 3.05 | 5.15, 4.66, 4.65, 4.77, 4.89, 4.53 |
| **A huge page** | 2.96, 2.52, 2.60, 2.67, 2.78, 2.60 | 4.83, 4.44, 4.68, 4.56, 4.56, 4.35 |
| The same, and leaders' entries direct too | 2.52, 2.40, 2.68, 2.79, 2.66, 2.18 | 4.79, 4.44, 4.92, 4.84, 4.87, 4.18 |

Launches take 21% less time. The job's median gains 3%, which is within the spread, because [the CPUs limit it next](cpu-per-stop.md#third-pass-what-bounds-the-wall-time).

## Tried without gain: a later sync for leaders

A leader waits for its followers anyway, so its entries could share the sync of the next round. In simultaneous runs of
`main --nodes 8 --programs 12000 -- --io-threads 0`, the nodes used 15.0, 14.4 and 15.3 CPU-seconds, against 14.7, 14.2 and 16.0 without it.
Between hosts it does save syncs, as the next section shows.

## Two syncs per cycle of the schedule

In the median job of `bench full-size` on 400 machines, a node synced 121 times per second, or 2.9 times per cycle of 24 ms. The phases of a cycle are the proposal, the
followers' sync and the commit record, and the leader's own entries are needed only in the third. They now wait until the second, unless another record is due earlier. So
do the records of `replicated_index` and of watermarks. No hop gets longer, because the followers' syncs start at the same moment.

The counts are from 12 processes with a grid forced to three dimensions, `bench main --seed 1 --programs 2400 --rate 400 -- --io-threads 0 --relay-threshold 3 --spans-hosts`, with the data
in memory and a load average of 45. It was one binary with switches, and every answer was right.

| | Before | This change alone | Also [aligned heartbeats](cost-between-hosts.md#heartbeats-in-the-proposal-phase) |
|---|---|---|---|
| Syncs of the job | 10,669, 10,500 | 9,628 | 9,506, 9,550 |
| Syncs per cycle in the steady 3.6 s | 2.47 | | 2.11 |
| Seconds, which follow `--rate` | 7.25, 7.28 | 7.26 | 7.28, 7.27 |

A loaded machine already merged some syncs by being late. With 600 programs at once, which took 1.6 s, the counts were within their spread: 2,750 and 3,004 against 3,072 and 2,970.
A grid of two dimensions gains little, because its commit records are in the proposal phase. On 400 machines we expect 2.1 to 2.3 syncs per cycle, which would save 250,000 to 330,000 of the 1.2 million
disk writes, and 2 to 4% of the machines' CPU time at 0.1 to 0.2 ms each. That was not measured.

## Recycled segments, estimated again

The same job wrote 4.65 GB of zeros beside 5.3 GB of records, and each sync took 4.08 disk writes and 47 KB. A script repeated the writer's system calls for 600 syncs of 18 KB, on ext4 on a loop device in memory, once each.
The kernel counts a flush as a write.

| Per sync | Without a journal: writes; reads; KB; thread CPU (µs) | With a journal |
|---|---|---|
| `fallocate` only | 4.00; 0; 30; 128 | 4.00; 0; 39; 126 |
| Zeros ahead | 4.00; 0; 48; 114 | 3.03; 0; 45; 111 |
| A recycled file in the page cache | 3.99; 0; 30; 108 | 3.00; 0; 26; 103 |
| A recycled file that was evicted | 4.00; 1; 30; 124 | 3.00; 1; 26; 129 |

Zeros without a journal reproduce the 400 machines. The four writes are the records, the header, the flush and, presumably, the inode with its new modification time; `lazytime` did not remove that one.
So zeros cost a third of the bytes, but next to no operations. Recycling would save 6 to 8 µs per sync, which is 2 of the job's 1,420 CPU-seconds, plus the device's time for those bytes. An evicted file reads each
partial page first, unless every write is padded. A recycled file also has its full length and no zeros after the end, on which the replay's checks and warnings rely. It was not built.
