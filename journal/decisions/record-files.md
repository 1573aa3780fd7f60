# The sorted files of the record store

This entry is about the engine, `meshvm-sorted-files`. [The manual](../../docs/architecture/record-files.md) has its format.

## Problem

A node of the main job has 22.5 million parcels of 191 bytes, one core, 4 GiB and 3,000 IOPS. In LMDB they took 233 to 364 bytes each, or up to 8 GB. A cold stop cost 12 I/O operations,
and its checkpoint wrote 23 to 26 KB to change 220 bytes. The targets were 40 bytes per record, 1 to 1.4 reads per cold partition, and 7 to 12 µs for a warm one.

## The layouts

A prototype compared these on 4 million parcels in two shards, at a load average of about 30. "x / y" is after the load / after updates. Each row is one run.

| Layout | Bytes per record | Warm partition, µs | Warm get, µs | Cold reads | Bytes written per stop |
|---|---|---|---|---|---|
| LMDB | 230 / 288 | 7-9 | 3-4 | 2.7 | 5,910 |
| zstd blocks with a dictionary, in LMDB | 37 / 59 | 6 / 8 | 7 / 8 | 1.4-1.5 | 2,958 |
| `lsm-tree` 3.1, 4 KiB | 64 / 69 | 26 / 52 | 11 / 12 | 1.3 / 2.2 | 2,402 |
| RocksDB 11.8, LZ4 | 60 / 74 | 22 / 55 | 12 / 35 | 1.2 / 2.4 | 357 |
| RocksDB, zstd with a dictionary | 29 / 36 | 54-92 / 96 | 25-56 / 55-90 | 1.1 / 2.2 | 191 |
| Own files, LZ4 | 62 / 67 | 5 / 8 | 4 / 8 | 1.0 / 1.4 | 531 |
| **Own files, zstd with a dictionary** | 28 / 33 | 7-10 / 10-12 | 6-10 / 9-12 | 1.0 / 1.4 | 277-284 |

Records of high entropy (294 bytes, 85 per partition) took 359 bytes and 20 µs per partition in LMDB, 149 bytes and 49 to 66 µs with zstd, and 202 bytes and 20 µs with LZ4. So a sample chooses the codec.

In 800 trials of damage each, LMDB and the own files gave no wrong answer, `lsm-tree` 1 and RocksDB 21, all from their manifests. Both libraries also have threads and I/O that the simulator cannot run.

| Block format, in memory | Bytes per parcel | µs per partition |
|---|---|---|
| Rows, uncompressed | 163.9 | 1.8 |
| Rows, LZ4 | 60.6 | 2.1 |
| Rows, LZ4 with a dictionary | 45.8 | 2.6 |
| Rows, zstd | 42.2 | 5.7 |
| **Rows, zstd with a dictionary** | 27.2 | 3.8 |
| The same with blocks of 8 and 16 KiB | 26.7, 26.0 | 7.5, 14.5 |
| Shared field layouts, zstd with a dictionary | 25.2 | 4.2 |
| Columns, zstd with a dictionary | 25.4 | 4.5 |

The prototype failed in two cases at first. A get in a partition of 2 million records took 54 µs and 3 cold reads until the filters had keys as well as partitions (9.9 µs, 1.2). A load through 87 checkpoints took 7.6 µs
per record with merges, and 2.6 µs with one merge at the end. A version per record would have cost up to 5.8 bytes, and nothing needs it.

## What the prototype lacked

| Need | Options | Choice |
|---|---|---|
| Scans after mass deletion | A merge for every large deletion rewrites 16 MB per checkpoint of a queue, and scans stay slow while it lags. Range tombstones need reads at the flush. | Ranges. The writer reads only after 32 tombstones in a row, and gives up a batch after two short groups. After 99.99% of 100,000 records are deleted in three interleaved deltas, a scan visits fewer than 50 of over 2,000 blocks. |
| Large values | Extents outside the blocks need a second kind of hash and read. | A block of their own, whose key is in the footer, so a scan passes a hidden one without a read. |
| Merges beside flushes | A lock, or one commit at the end with twice the shard's space. | Edits that apply to a set which has changed meanwhile, and a commit per four base files. |
| Removal of files | By lists alone, a writer of an identical file races with the removal, because names are hashes. | Pins by name, taken before the rename. |
| The overlap of deltas and base files | The index overstates it, because a sparse block spans many files. | One seek in the deltas per base file. |

## Speed

`cargo bench -p meshvm-sorted-files` measures the thread's CPU time on shards of 1.9 million parcels. The load average was 50 to 120 on 32 cores, and the same binary varied by 20%. The build had no link-time optimization, and the machine has no
instruction counters. Each change was compared with a run beside it.

**The roofline.** A sequential scan, which has no system call, search or cache miss per block, takes 0.40 to 0.47 µs per record here, or 6.5 to 7.5 µs per partition. The profile gives about 1.2 µs for `preadv2`, and
about 1 µs for the search's cache misses. So the limit with this codec on this loaded machine is 9 to 10 µs. zstd and its copies are about half of the profile, and nothing else exceeds 7%. The hash is 0.5%: blocks have about 430 bytes,
above the range of 129 to 240 bytes in which XXH3 was found slow.

| Change, by itself | Before | After |
|---|---|---|
| A cache of 256 KiB instead of 8 MiB, for uniform reads: µs per partition | 12.6-13.9 | 11.0-11.8 |
| One dictionary for the files of a run: µs per partition; per loaded record | 13.5-13.9; 0.89 | 12.6-13.9; 0.86 |
| A dictionary of 4 KiB instead of 16 KiB: bytes per record; µs per partition | 27.6; 11.0-11.8 | 27.2; 10.6-11.8 |
| LZ4 in deltas, stops at 0.6% of the partitions per checkpoint: CPU µs and bytes written per stop | 23.8; 203 | 6.2; 287 |
| The same at 10% | 15.6; 219 | 19.9; 515 |
| The same: µs per partition shortly before a merge into the base | 32 | 21 |

- The large cache was slower, because each insertion wrote to and freed cold memory. So it now has a queue of 256 KiB, and admits a block to the rest only on its second miss.
- Training a dictionary took about 50 ms, which was most of a delta's merge. LZ4 deltas are larger, so they reach a quarter of the base earlier, which costs more at high densities. The main job has the low one.
- A table of the first 8 bytes of every 16th separator replaced most steps of the binary search, which was 4.7% of the profile and `memcmp` 7.0%. Afterwards they were 3.5% and 4.6%, but the table's own search takes up to 3.8%. Its gain is within the noise.

All changes together, three pairs of runs on two shards: a warm partition went from 15.1, 14.4 and 13.5 µs to 12.4, 11.6 and 10.6, and a stop's flush and merges at 0.6% from 27.4, 27.3 and 23.6 µs to 8.8, 8.1 and 7.2.

| Tried without gain | Result |
|---|---|
| Delta blocks of 2 KiB and 1 KiB | 13.2-14.3 and 13.0-14.6 µs against 13.6-15.4, with 13% and 28% more bytes written |
| zstd level -1, which has no Huffman coding | 8.6-10.0 µs, but 39.4 bytes per record before any delta |
| zstd level 3 | 27.9 bytes, and 0.99 instead of 0.75 µs per loaded record |
| A least match length of 4 to 7 | 28.1 bytes for 4, and 27.1 to 27.2 for the others, as by default |

| Not built | Why |
|---|---|
| One dictionary per node | Twelve shards read a partition in 13.5 µs and two in 11.5, partly because zstd treats each change of dictionary as cold. But a dictionary has fragments of its sample, so deleted records would live on in other shards' files and backups. |
| Copying unchanged blocks in a merge into the base | Uniform stops leave about 30% of the blocks unchanged by then (computed), and it has the same fault, because it keeps the old dictionary. |

**The merge rule.** The prototype merged a delta when the newer ones together were as large. With only four deltas, that rewrites the newest one ever more often. A simulation of the sizes gave these factors of
written to flushed bytes, for equal / log-normal flushes:

| Flushes between merges into the base | 40 | 130 | 1,000 | 10,000 |
|---|---|---|---|---|
| Size ratio 1 | 3.2 / 3.3 | 4.9 / 5.1 | 13.4 / 13.5 | 110 / 102 |
| Ratio 2 | 3.4 / 3.6 | 5.3 / 4.4 | 9.5 / 8.4 | 33 / 33 |
| **Ratio 3** | 4.2 / 3.5 | 6.3 / 5.3 | 10.1 / 8.2 | 21 / 20 |
| A ratio that grows as a root of the size | 3.2 / 3.3 | 5.6 / 5.5 | 9.6 / 10.5 | 19 / 23 |

Ratio 3 raised the measured factor for 40 equal flushes from 3.3 to 4.2, which is 80 bytes per stop.

## Against the targets

The manual has the table for 12 shards. The size meets its target, with at most 33.5 bytes. The reads meet theirs until about 40% of the partitions have been written since the last merge into the base, and reach about 2 before the next.
The warm partition misses 12 µs on this machine with 12 shards: 13.5 µs without deltas, and 22 µs shortly before a merge. No run was made on an idle machine.

A load through checkpoints merges into the base whenever it has grown by about a ninth, because LZ4 deltas take 2.3 times the bytes. Unpaced, that is up to 10 rewrites of each record (computed). Pacing makes the merges larger and fewer,
and a run that is added to an empty shard needs none.

## Tests

The tests compare with an in-memory model after every operation, crash at every file operation with lost, torn and reordered writes, fill the disk, and damage files in six ways. Mutated blocks and footers get matching hashes, so that they
reach the decoders. `MESHVM_SEED_FACTOR=15` ran 900 histories, 180 with every crash point, 600 with a full disk, 18,000 trials of damage and 124,500 mutations without a failure. `planted_bugs/record_files.py` has 29 bugs, and each fails its test.
B650 to B652 were found on the way.
