# Holding a node within its memory budget

## Problem

With a budget of 512 MiB, the largest node reached 505 to 512 MiB in `bench failover`, 612 MiB in `full shard` and 623 MiB in 30 minutes
of `sustained`.

## Evidence

A temporary global allocator sampled one allocation per 256 KiB with its stack, and dumped the live samples at each new peak of `RssAnon`.
The three largest nodes of `failover`, 16 nodes, in MiB:

| | Node 1 | Node 2 | Node 3 |
|---|---|---|---|
| Anonymous memory | 496 | 490 | 482 |
| Live heap | 302 | 334 | 265 |
| of which states: inbox, ghosts, uncommitted stops | 151 | 195 | 91 |
| of which memtables, active and frozen | 112 | 71 | 113 |
| Not live | 194 | 156 | 217 |

- **Nothing large was uncounted,** which had been the first guess. Raft entries took 4 to 6 MiB. But the pools' limits add up to more than
  the budget, and a failover, or a slow disk, fills them together.
- **The allocator held up to 40%.** With `MIMALLOC_PURGE_DELAY=0` the gap fell to about 90 MiB, which is fragmentation. The rest is
  free pages that wait for a second. An idle node never returned them, because only an allocator call starts a purge.
- A checkpoint copied each follower's deferred writes into a tree to sort them.

## Options

| Option | Result |
|---|---|
| Limits that add up to the budget | Not built. Each queue would get about a third of its size, also when the others are empty, and the allocator's share would still be a guess. |
| Purge at once | 5 nodes: a peak of 418 MiB against 422, because more was live in that run; 148 µs per stop against 140. |
| mimalloc without its 4 MiB pages | An idle node after a job: 17.5 MB against 18.5. Not worth a compiler flag. |
| **Measure, purge, then shrink** | Below. |

The driver reads `/proc/self/statm` every 20 ms. Above 60% of the budget it purges, at most every 100 ms, which takes 20 to 40 ms. What
remains scales the self-draining pools, from their full size at 60% to a fifth at 80%. Below 60%, where `main` runs, nothing changes. A
seventh of the simulator's seeds run under a changing pressure.

| Case | Before (MiB) | After |
|---|---|---|
| `failover`, 16 nodes | 496, 511 with the profiler; 505, 512 without | 376, 379, 393 |
| `failover`, 28 nodes, with inputs left at the home | | 328, 351, 352; later 341, 334, 317 |
| `pauses --duration 20`, busy VM | 444 (25 s, quiet VM) | 306 |
| `full shard`, cold cache, 1.8 GB of memory | 612 | 330 in the job, 315 in the import, 295 in a rebuild |

The last three rows include the gain from leaving inputs at the home. The 612 MiB were not reproduced under the profiler: with delays added to
the store, the active and frozen memtables took up to 240 MiB, and the pools came on top of that.

## Not bounded

Running stops, memtables (up to 3 times their share) and locks do not shrink. A new leader's deferred writes grow by about 100 bytes each
when it sorts them, so with very small records the memtables can briefly exceed that.

## The store's file

In `sustained`, disk use and mapped memory rose by 4 MB per node and minute. Key counts showed no leak: in a run with small checkpoints, the
live pages stayed at 219 to 229 MB while the file grew from 480 to 567 MB. LMDB stores a large value in consecutive pages, and extends the file
if it has no such run. Two values did that in every checkpoint: the manifest, and the 4 MiB value that forced a spill.

A loop of 200 transactions on the store alone, each with 6,700 record updates and 1,200 inputs of 3 to 48 KB. File size in MB:

| Manifest | Forced spills | After 10 | After 90 | After 190 |
|---|---|---|---|---|
| 1.8 MB | every 16 MiB | 216 | 324 | 385 |
| 1.8 MB in parts | every 16 MiB | 217 | 325 | 377 |
| 1.8 MB | none | 210 | 211 | 225 |
| 10 MB | none | 245 | 317 | 357 |
| **10 MB in parts** | **none** | 236 | 236 | 236 |

So the manifest is stored in parts of one page. LMDB's dirty list has 1,024 entries instead of 2,048, which bounds values of up to 48 KiB
without a forced spill. Larger values still force one, and can still fragment the file. 512 entries, with which the table was
measured, made large scattered checkpoints [three times slower](storage.md#lmdb).

## The reserve of the memtables

All writes used to wait once the memtables exceeded their limit by a quarter. When a lag ends, the backlog of a large job
arrives at once, and the entries that are in flight when the next lag begins are not subject to its quota. In the simulator,
with a budget of 8 MiB, they took one node to 140% of its limit, and a small job waited 1.46 s. The reserve is now a half.

The active and the frozen memtables can now take 43% of the budget instead of 36%. The table has the peak `RssAnon` of three nodes,
sampled every 20 ms, in MiB. The load was an import of 4 million records of 120 bytes in random order beside 60,000 programs
with 36 inserts each, on a busy machine.

| Budget | With a half | Version 0.1.0 |
|---|---|---|
| 512 | 313, 313 | 359 |
| 256 | 201 | |
| 128 | 141 | 144 |

So the larger reserve does not break the default budget. Both versions exceed a budget of 128 MiB under this load.

## Two leads, measured

Peak anonymous memory of three release nodes with a budget of 512 MiB and two workers, for which the manual allows 1.1 GB. One run each.

| Load | MiB |
|---|---|
| 24 jobs with a dict of 100,000 items each; 48 such jobs | 562; 617 |
| 24 jobs with 3.9 MB of bytecode each | 644 (over 780 resident, with the store's pages) |
| 24 jobs of 8 programs that scan 200,000 records of a partition with a name of 512 bytes; the same with `@atomic` | 354; 346 |

The reported 1.07 GB did not repeat. Modules take the node past the budget alone, because their half of it does not shrink under memory pressure.
