# Stores that are larger than memory

Records have since moved to [sorted files](record-store.md), which removed the partial commits below. The rest still holds for the other keys.

## Problem

With 7.8 GB of store on 4 GiB of memory (8 one-core machines), a job took 1.6 times as long as with few records. The parts of an
import slowed from 23 to 63 s, with 76 elections. A restart read 5.9 GB in 48 s. Elsewhere, a rebuild grew a store from 88 to
586 MB for good.

The figures below are from a 32-core VM at a load average of 55 or more, so counts are more reliable than times.

## Reads that miss the page cache

| Option | Outcome |
|---|---|
| Run cold stops on a worker | Not built. Workers get their records from the core's thread, and one worker is one read at a time. |
| Prefetch the partition before a stop | Not enough: a stop reads a few keys of a partition of any size. |
| **Walk the tree with `mincore` before each read** | The walk follows only resident pages, and gives the missing ones to a loader thread, 32 reads at a time. The stop is abandoned and runs again. Requests and messages are delayed by their predicted reads. A page counts as resident for up to 4 s, which saves the system calls. |

After 32 loads a stop reads with blocking, which bounds its repeated work. The first version charged an abandoned stop the gas
counter of a finished machine, which is the whole budget; the simulator found that as a stalled node.

These still block: Raft's catch-up from old log, the scans of links, footprints and a deleted job, before-images, results that are
still in the log, the job catalog, and the lookup of a program's id when its result is applied.

## Checkpoints

LMDB sorts its list of spilled pages at every spill ([storage](storage.md#lmdb)).

| Option | Outcome |
|---|---|
| A longer dirty list, or nested transactions | Not built. Both only divide the quadratic term. |
| Several transactions, made atomic by a redo file | Not built. It writes the values twice, and a start would have to finish it. |
| **Commit only records ahead** | Their writes are blind, so replay hides them. A marker names the entry that replay must reach. A part ends after 16,384 leaves. |

Scattered overwrites, one per leaf, of 1.6 million values in tmpfs, alternating:

| Leaves | One transaction, s | In parts, s |
|---|---|---|
| 50,000 | 1.26, 1.26, 1.15 | 0.74, 0.99, 1.05 |
| 400,000 | 22.7, 24.5, 25.2 | 8.1, 5.7, 18.2 |

A checkpoint also requests its next 32 cold leaves at once, where it used to fault them in one by one. While it runs, the core's
thread no longer syncs the log itself, because that sync can wait behind the store's pages.

## The delta, which was removed

A job's write of 200 bytes rewrites a leaf of 4 KiB, which it may first have to read. At `6eec014`, such writes went to a dense key range of the same
tree, in the same transaction, and were merged later. The price is a second lookup per read until then. The merge still rewrites the leaves,
so the delta moves that work out of a job and saves only repeated writes. Its thresholds scale with the settings that bound a checkpoint.

Three nodes with 3.5 million records each, all in the page cache, and 12,000 uniform programs. The runs alternated, at a load average of up to 60.

| | Without | With |
|---|---|---|
| One node's last checkpoint: MB of entries, and of pages | 102 and 314; 12 and 50; 56 and 323 | 58 and 80; 63 and 169; 57 and 78 |
| Job, s | 36.0, 5.8, 4.6 | 8.4, 13.2, 5.0 |
| First and last of the import's six parts in the quietest pair, s | 1.1 and 3.0 | 1.4 and 3.4 |

Only the pages show a gain. An import inserts whole partitions, which bypass the delta: its checkpoints of 70 MB write 80 MB of pages at first,
and 220 MB at the end.

Stores that exceed the memory gained no time either, so the delta was removed. Each build had its own 8 one-core machines with 60 million records,
and ran jobs of 8,000 uniform programs, whose answers were not checked:

| | Without | With |
|---|---|---|
| Job on 768,000 records, s | 7.7, 6.5, 6.3 | 7.0, 7.9, 7.8 |
| Import in ten parts, s | 29, 29, 29, 32, 31, 37, 37, 40, 38, 53 | 30, 28, 35, 39, 41, 38, 42, 54, 40, 53 |
| Job on all records, s | 11.3, 12.5, 10.0, 20.0 | 15.3, 12.4, 17.5, 16.4 |
| Ratio of the medians | 1.8 | 2.0 |
| Start until healthy, s | 0.4 | 0.8 |

Neither had an election. The large job was not profiled. More than half of a store does not fit in the page cache.

## The start

The page hashes are written after each commit, only the chunks that changed. The file need not be atomic with the commit: its
checksum covers the meta page, and without a match the start walks the tree as before. A crash inside LMDB, or any error but a
full disk, empties the file, so that walk still decides about damage. A background scan at 5% duty reads all values once.

Of 1,500 cases of random damage behind valid hashes, none changed an answer, and the next start proved the damage after every
crash or error. A start still replays the log since the last checkpoint; a checkpoint at a graceful stop was not built, because
on a large store it takes longer than that replay.

## Together

Three nodes with 4 million records each. The stores were evicted from the page cache before each of the import's eight parts,
before a job of 1,000 uniform programs, and before a restart. Memory and IOPS were not limited. The builds also differ in
unrelated changes.

| | Before | After |
|---|---|---|
| Import, s | 120, 109, 77 | 58, 78, 138 |
| Its first and last part, s | 1.8 and 24, 3.2 and 19, 3.1 and 14 | 3.7 and 7.1, 4.4 and 11, 2.9 and 16 |
| Elections during it | 6, 0, 10 | 0, 0, 0 |
| Job, s | 8.9, 7.1, 8.0 | 2.3, 4.2, 4.0 |
| Major faults of the three cores' threads during it | 49,900, 49,500, 54,600 | 710, 600, 40 |
| Restart until healthy, s | 3.2, 4.8, 3.7 | 0.6, 0.5, 0.7 |
| Read by then, MB | 1,647, 1,471, 1,567 | 69, 34, 65 |

Other processes shared the disk, and the import's times do not show a gain. Its later parts remain slower: the first fits in the
memtables, and a partition that is inserted between others rewrites a leaf and a branch.

## Space

- LMDB splits a leaf in the middle unless the new key is its last. Every sorted run ends before another key, at least the summary, so
  rebuilds and sorted imports left leaves half empty. A transaction now takes those successors out of the leaf during a run.
- A rebuild during a job stores the inputs that its peers keep in the log. Their deletion took too little log to trigger the idle
  checkpoint, so 232 MB stayed in use where the peers had 62 MB. Tombstones now trigger it. That alone changed nothing,
  because periodic requests append about 40 bytes, which reset the idle timer; it now ignores up to 64 KiB. The rebuilt node then
  went from 268 to 80 MB within a minute, the size at which its peers ended.

| Option to return free pages | Outcome |
|---|---|
| Punch holes | Not built. It merges no partly filled pages, and fragments the file. |
| `mdb_env_copy` | Not built. It reads without verification, and no checkpoint could be written for minutes. |
| **A verified copy in steps of 8 MiB** | Checkpoints continue, and write to both files below the copy's cursor. 0.9 GB took about 30 s, half of it pauses. |
