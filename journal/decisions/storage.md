# Storage: the log's write path, and LMDB

## Problem

Every stop waits for an `fdatasync` on two of three disks, and the main job writes several GB in a few seconds from
about 16 processes. The log must be good both at single 500-byte appends and at bulk.

## How to write the log

A C loop of `pwrite` and `fdatasync`, one file per process, on ext4 without a journal in a 32-core VM. Other work ran on
the machine, and each cell is one run, so only large ratios count. `O_DIRECT` writes are padded to 4 KB.

| Option | 1 x 500 B, µs | 16 x 500 B, µs | 16 x 64 KB, MB/s | 16 x 1 MB, MB/s |
|---|---|---|---|---|
| buffered append | 290 | 1,312 | 504 | 1,309 |
| **buffered, after `fallocate`** | 188 | 841 | 524 | 1,989 |
| buffered, over written blocks | 150 | 830 | 914 | 3,285 |
| `O_DIRECT` append | 238 | 1,636 | 407 | 1,480 |
| `O_DIRECT`, after `fallocate` | 215 | 1,575 | 410 | 1,516 |
| `O_DIRECT`, over written blocks | 131 | 717 | 928 | 1,917 |

- Overwriting is fastest, because the sync has no inode to write. But a new cluster has no old segment to recycle, and
  zeroing one first doubles the bytes. Recycling could help only a node that has already discarded log; it is not built.
- `O_DIRECT` was the expected winner and was not. With 16 x 400 writes of 512 KB it gave 1,218 and 1,243 MB/s, against
  1,069 and 2,315 MB/s buffered. It uses less CPU (0.24 ms per write, against 2.4 and 0.36 ms), but the core reads
  recent records back, and those reads would block its thread on the disk.
- The slow buffered run is the first one: this VM returns free pages to its host, and touching them again is slow.
  Dropping each write from the page cache after its sync avoids that in the loop (2,386 and 2,549 MB/s against 1,507
  and 1,608). In one noisy run of the main job it was slower (23.5 s against 17.7 s), probably because the core reads
  launch inputs back, so it is not used. The log's thread is 4% of the job's CPU time.

Chosen: buffered writes after `fallocate`, in steps that grow from 1 to 16 MiB with the bytes written. A whole
64 MiB segment at once would reserve 25 GB for 400 idle nodes. [Zeros ahead and direct writes](log-writes.md) came later.

## Which thread syncs

The log's thread costs a lone hop two wake-ups on each replica. So the core's thread writes and syncs a batch itself if
it has nothing else to do, the batch has at most 64 KiB, and the disk has been idle for half the duration of its last
sync. Such a batch that takes over 2 ms suspends this for 50 times its duration. The price: a disk that hangs during an
inline sync blocks the node, which its peers then treat as paused.

`lone --programs 100` over TCP, 16 nodes, an otherwise idle 32-core VM, alternating runs:

| | p50 per hop, ms | CPU per stop, ms |
|---|---|---|
| always the log's thread (`b5245d3`) | 1.34, 1.26, 1.29 | 2.73, 2.56, 2.69 |
| inline when idle (`ce963fa`) | 1.22, 1.30, 1.18 | 2.37, 2.48, 2.33 |

The CPU time is lower in every run; the latencies overlap. Writing zeros ahead of the log was not built: with a pause
of 1.5 ms between 700-byte appends, on a busy machine, the 10th percentile of a sync was 340 µs after `fallocate`, 366 µs
over written blocks, and 302 µs with `O_DIRECT | O_DSYNC` over written blocks (medians 878, 811 and 592 µs).

## Replay

A torn write can lose record n and keep record n+1. If the new record n has the same length, the old n+1 follows it
and has a valid checksum. So replay truncates the segment at the cut, removes later segments and syncs, before anything
is appended. `tests/log.rs` checks this at every byte offset.

## LMDB

- **Memory.** A write transaction keeps up to 131,072 dirty entries on the heap, and a value of any length is one entry.
  `WRITE_MAP` avoids the heap, but makes the file as long as the map and turns a full disk into SIGBUS. Several
  transactions are not atomic. So the list is compiled with 1,024 entries, and after each 8 MiB of large values the store puts and
  deletes a 2 MiB value ([why only then](memory-budget.md#the-stores-file)), which makes LMDB write its dirty pages out. `tests/store_memory.rs` puts 150 MB in one
  transaction, with values of 200 B, 34 KB and 1 MiB, and requires under 64 MiB of anonymous memory.
- **The price of the short list.** Each spill writes an eighth of the list and sorts all pages spilled so far, so a
  transaction takes quadratic time in the pages that it changes. With 512 entries and 4 million values of 200 bytes in tmpfs, on a busy
  VM, 50,000 scattered overwrites took 0.8 s, and 400,000 took 23.9, 26.5 and 23.7 s. With 2,048 entries they took 0.4 s,
  and 6.4, 7.9 and 8.2 s, but such a list can hold 128 MiB. 1,024 entries are the compromise: with 7.5 million values on a disk, 50,000, 200,000 and
  400,000 overwrites took 0.5, 3.5 and 9.8 s. The memtables' limit bounds the writes of one checkpoint, so the time of a job stays linear in its writes.
  Checkpoints now [commit in parts](large-stores.md#checkpoints).

- **Emptied pages.** A page that a transaction changes and then empties stays in the list and cannot be spilled. A checkpoint
  wrote a former leader's puts and then its deletes as a follower, so 120,000 records of 384 bytes ended in `MDB_TXN_FULL`.
  The two runs are now merged, and the simulator's disk rejects keys out of order. A longer list would only move the limit.

## A damaged store

LMDB has no checksums and trusts its page headers. A checksum per value finds wrong bytes, but a damaged entry count or
branch key hides keys, and other damage crashes the process at every start.

| Option | Outcome |
|---|---|
| Read the whole store at the start, in a forked child | Built first, and removed. It misses damage that appears later, and was limited to 256 MiB because its time grows with the store. |
| A checksum per page, in a second file | Not built. It would have to be committed atomically with the store. [Hashes in memory](#outdated-pages) came later. |
| Another store, with block checksums | Not tried. The core borrows values from the map, and all measurements rest on LMDB. |
| **A chain of keys, and a signal handler** | Each entry has a hash of the previous key, so every lookup and scan proves that nothing is missing. A crash inside LMDB executes the node again; at first it also left a marker file, which [was wrong](#what-proves-damage). |

The cost, in µs per operation, with 2 million values of 200 bytes in tmpfs, on a busy 32-core VM, alternating runs:

| | Sorted load | Overwrite | Insert | Hit | Miss | Scan of 20 |
|---|---|---|---|---|---|---|
| value checksums | 1.5, 1.6, 1.6 | 14.2, 10.7, 10.5 | 11.8, 9.3, 10.8 | 2.2, 2.2, 2.7 | 2.1, 2.1, 2.5 | 6.0, 5.8, 7.0 |
| with the chain | 1.6, 1.8, 1.6 | 11.4, 14.1, 13.5 | 11.7, 12.3, 14.1 | 2.5, 2.4, 3.1 | 3.0, 3.2, 4.1 | 6.6, 7.2, 8.9 |

## Outdated pages

The chain cannot tell an earlier version of a leaf with the same neighbours from the current one, and LMDB does put new
versions of a leaf over earlier ones. So one lost write gave a wrong answer. A sum of all checksums, stored with each commit,
exposed that only at the start of a store up to 256 MiB.

| Option | Outcome |
|---|---|
| Verify the sum at every start | Not enough: the page cache hides a lost write until it evicts the page, which may be days after the start. |
| A second tree with a copy of each checksum | Not built. Every lookup and write would be done twice, and two lost writes could agree. |
| Read each commit back from the device | Not built. It doubles the I/O, and the device's cache may answer. |
| **A hash of each page in use, in memory** | A read hashes its leaf. A walk of the file computes the hashes at the start; after a commit, it visits only the added and freed pages. The sum of checksums proves each walk. It needs our own parser of LMDB's pages, and 4 bytes per page. |

Values of 200 bytes, on a busy 32-core VM, alternating runs:

| | Hit, µs | Scan of 20, µs | Sorted load, µs | Commit of 50,000 scattered overwrites, s |
|---|---|---|---|---|
| Without page hashes | 2.9, 3.1, 2.6 | 7.2, 7.3, 7.1 | 1.1, 0.9, 1.2 | 0.46 to 0.63 |
| With them | 3.5, 3.5, 3.3 | 8.4, 6.8, 7.0 | 1.1, 1.0, 1.0 | 0.66 to 1.03 |

The reads are of 7.5 million values, and the commits of 4 million in tmpfs. Opening the larger store, with about 3.4 GB in use,
takes 1.4 s from the page cache and 5.5 to 6.4 s without it. In one profile of the main job, the function that hashes pages, states and
logged values had 1.6% of the samples, which bounds the cost of the reads.

The parser also ends a second kind of failure. Of 2,432 bit flips in the meta pages, 23 made every start or commit fail with an
error of the system, such as `ENOMEM`. Of 12,000 other damaged pages, 10 did so too, and with 8 a commit took over 10 s. All were in
headers that no read uses: the page size or count, a leaf's flags, the page count of a large value, the tree of free pages. The
start now checks these.

`tests/store_damage.rs` damages one page at random (truncation, fill, a copy of another page, bit flips), before or after the store
is opened. Then it looks up every key and commits twice. Of 6,000 cases in a release build, 2,097 ended in a report of corruption, and 668 in a crash and
a restart. None gave a wrong answer, and none that was damaged before the start gave another error. One case corrupted the heap until a
commit verified each leaf before it changes it.

## What proves damage

A crash inside LMDB, and any failed decoding or invariant, used to count as damage. Such causes can hit all replicas at once.
Three nodes on a full btrfs image of 160 MiB got `SIGBUS` from writing the mapped `lock.mdb`, and all set their data aside.

| Option | Outcome |
|---|---|
| Classify the signal by its address | Not built. A wild pointer from a damaged page has any address, and an abort has none. |
| Preallocate `lock.mdb` | Not built. A copy-on-write file system needs a new block for every rewrite. |
| `MDB_NOLOCK` | Not built. LMDB would reuse the pages of old snapshots. |
| **`lock.mdb` in an anonymous memory file** | No file is mapped for writing, so a full disk is an error code. |
| **A crash only restarts the node, and our parser decides** | The walk now precedes LMDB's first access. It also checks each page's level, its node count and that its nodes fit. |

On the same image, the node that could not write its log exited with "its disk is full", none set data aside, and all 3,000
records were there afterwards. Of 6,000 cases of random damage, 2,081 ended in a report and 683 in a crash. The restarted
process proved the damage in all 683, and no file that was damaged before the start crashed it.

The marker had hidden one case: a store truncated to 0 bytes looks new. A log without a store now counts as damage. `EIO`
no longer does, because a device that is away for a while returns it too.

## Scans over tombstones

A deleted key stays in the memtable until the next checkpoint, and gas cannot depend on when that is. So a program that
used a partition as a queue (scan for the first record, delete it) passed all earlier tombstones for free, in quadratic
time, and blocked its node. Scans now cache the key ranges that hold only tombstones (`store/gaps.rs`); a put splits its
range. On a busy machine, 40,000 such pops in one stop took more than 100 s, and now 0.3 s; 400,000 take 2.6 s.
