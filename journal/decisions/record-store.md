# Records in sorted files

This entry is about how a node uses the files. [The engine's entry](record-files.md) compares the layouts and libraries, and [the manual](../../docs/architecture/storage.md) describes the result.

## Problem

A node of the main job has 22.5 million parcels, one core, 4 GiB and 3,000 IOPS. With 4 to 7.5 million records on three nodes, `027f131` measured:

| | In LMDB | Target |
|---|---|---|
| Bytes per record and replica | 356 to 364 after an import, 233 after a restore | 40 |
| I/O operations per cold stop, all replicas | 12, of which 5.4 to 9.8 were reads of the checkpoint | 2 |
| Bytes that the checkpoint writes per stop, all replicas | 23 to 26 KB | 2 KB |

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where is the code that writes and lists files? | In the core (`RecordWriter`), called by the driver's thread, so the simulator runs it too | In the driver, where no seed would reach it |
| How does a read return a decoded block? | `get_record` returns an owner, and a scan's visitor cannot keep its arguments. Three callers had to copy. | An arena per reader, which would keep every block of a long scan. Owned values for all keys would change the callers of every other key space. |
| Who writes a snapshot's files? | The receiver's checkpoints. The bytes count as a memtable, so the limits on memory and on slow disks, and the crash rules, apply unchanged. | A second channel to the store thread, with its own flow control |
| What does a repeated snapshot reuse? | Complete files, by hash: the replica's own, and those of an abandoned attempt for 30 s, also across a restart | Parts of files, which have at most 16 MiB |
| Which thread merges? | The store thread, in steps. All transactions have one writer, and the core sees states in commit order. | A third thread, which on one core gains nothing |
| When is an old store converted? | At the start, before the node serves | While it serves, with LMDB as the base, as the study proposed. That keeps a second read path for good. |
| How do the old records leave LMDB? | A compaction that skips them, so the time follows the other keys | Deleting 22.5 million keys, which frees no space |
| How much free space must a conversion have? | The store's used pages, checked before `node.json` changes, so that the old release still starts after a refusal | An estimate from a sample. Parcels need a thirteenth of that space, but a wrong estimate would strand the directory between two releases. |

Two hazards of snapshots are new, and each has a test and a planted bug:

- Two snapshots of one entry had equal content, so their chunks could be mixed. Their files can differ, after a merge or a checkpoint between them. Requests and chunks therefore carry the hash of the list.
- A replica that has received a snapshot has no files until its checkpoint. A late request would have got a snapshot without those records, so it is refused.

A start still reads the marker of an incomplete checkpoint of version 3, because the converted records may be ahead of the applied entry.

## Pacing

The first version gave merges a quarter of the thread's time, whatever the node did. That failed in two ways.

- The merges that an import leaves ran during the next job, and `bench main` took 9 to 21% more CPU time per stop. A busy node now postpones merges that only free space.
- With a saturated store thread, an import added a delta per checkpoint: 13 after 14 checkpoints, with no bound. Above 16 deltas, merges now take time from checkpoints. An import of 1.5 million records on three cores, with about 160 checkpoints per node, then had at most 16 deltas and no election. It may not have reached that rule.

`bench main --nodes 4 --manifests 100000 --programs 6000`, in µs of CPU time per stop. The runs alternated, at load averages of 36 to 110, and every answer was checked. The job reads most of its 1.6 million records for the first time, which is the worst case for blocks.

| | LMDB | Files |
|---|---|---|
| Fixed pace | 178, 155, 151 | 195, 179, 183, with 22 to 30 merges during the job |
| Pace by load | 151, 156, 177, 153, 148, 138 | 194, 161, 157, 156, 155, 146, with 1 to 3 merges |
| `bench scan --programs 1000`, whose records stay in memtables | 293, 280, 294 | 292, 270, 291 |

So the median of `main` is 3% higher, which is within the spread, but five of six pairs have that sign. The jobs took 4.9 to 10.7 s and 5.4 to 8.3 s. The build with LMDB was of a nearby commit. The default case, with 50,000 programs, is not measured.

## Results

Three nodes with 4 million parcels each, on one ext4 image whose loop device counted the operations. Neither memory nor IOPS were limited, and the load average was about 100. A cold job has about 22,000 stops,
and starts after its files have left the page cache. Figures per stop are sums over the three replicas.

| | In LMDB | In files |
|---|---|---|
| Bytes per record and replica after an import | 356 to 364 | 27.2 |
| Reads per cold stop | 7.6 to 12.4 | 0.66 to 0.67 |
| Writes per cold stop, with the log | 0.4 to 5.5 | 0.22 to 0.23 |
| Record files that the checkpoint writes per stop | | 253 bytes |
| All that it writes to the device, with the history | 23 to 26 KB | 1.0 to 1.1 KB |
| Node CPU time of an import, per million records | 19 to 22 s | 17 s |

Reads are below one per stop because nine partitions share a page, which an earlier stop has often loaded. So the figure should near 1.0 to 1.4 at full size. These jobs caused no merge; the engine's entry has the cost of merges per stop.

With an earlier engine, which trained a dictionary for every delta, an import took 26 s per million records, and a restore 24 s against 9 to 12 s in LMDB. The restore is not measured again.
That build copied a node's 4 million records as files in 1.9 s, at `--rebuild-rate 1GiB`.

A store that `027f131` had written with 4 million records and a job was converted from 1,493 MB to 112 MB, in 37 s from a cold cache and 13 s of CPU time, with 60 MB of anonymous memory. That was with the earlier engine too. Two other nodes were killed 46 and 43 times
at random moments of their conversions, and the export was then equal to the one before.

## Not done

- No run has had 22.5 million records per node, limited IOPS or a limited page cache.
- The simulator's random faults do not damage record files. Tests of real processes do, and so do the engine's.
- History and results stay in LMDB. A stop adds about 210 bytes per replica there, against 84 bytes of record files.
