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
64 MiB segment at once would reserve 25 GB for 400 idle nodes.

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
  transactions are not atomic. So the list is compiled with 2,048 entries, and after each 16 MiB the store puts and
  deletes a 4 MiB value, which makes LMDB write its dirty pages out. `tests/store_memory.rs` puts 150 MB in one
  transaction, with values of 200 B, 34 KB and 1 MiB, and requires under 64 MiB of anonymous memory.
- **Damage.** A checksum per value was not enough: on a truncated file LMDB aborted the process in `mdb_cursor_next`,
  and would do so at every start. A store of up to 256 MiB, or one that is shorter than its header says, is now read
  completely by a forked child at start, and a crash of the child counts as corruption. In a larger store a damaged
  value is found on use, but a damaged page header can still crash the node or hide keys, and damage to the newest
  meta page makes the store look like an older checkpoint.
