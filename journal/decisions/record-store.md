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
| When is an old store converted? | At the start, before the node serves | While it serves, with LMDB as the base, as a first design proposed. That keeps a second read path for good. |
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
- History and results stay in LMDB. A stop adds about 210 bytes per replica there, against 84 bytes of record files.

## An independent test

This test was written independently of the record store. [The second reading](changed-tests.md#the-record-store) has the tests that it changed. No run lost, resurrected or changed a record.

| Run | Extent |
|---|---|
| Three nodes against a dictionary | Five runs of 150 to 200 s, two of them with 128 descriptors. Imports, deletions of ranges and of every second key, a queue, values of 4 MiB, undo and exports during writes. Kills, pauses, wipes, evicted pages, and flipped, truncated, swapped and missing files; one run put back old stores, LMDB files, record files or whole directories instead. Then an export without each node, a restore, and `cluster recover` from one disk. The builds assert that each `DocumentIndex` has its value's hash. |
| Conversion of 3 million records that `027f131` wrote | 1.2 million were in one partition, and 5,000 programs were in flight. Two nodes were killed 7 times each during it. All programs finished once, an earlier job was undone, and the export was exact. 351 MB became 38 MB, in 4.1 s with a warm cache. |
| One partition of 2 million random values | Deleting every second one shrank 82 MiB to 42 MiB without `cluster compact`. Three runs of a consumer that takes 300,000 from the front took 6.4, 6.5 and 6.4 s of CPU time. |
| An import of 1.5 million random values, with checkpoints of 1 MiB of log | 138 checkpoints, and at most 16 deltas in 68 samples. |

| Finding | Outcome |
|---|---|
| Record files exhausted the descriptors | [B760](../bugs/B760-record-files-exhaust-descriptors.md) |
| A merged import decoded each block twice, and the prefetch of a large commit decoded blocks only to see that they are resident | The check no longer decodes the oldest candidate block. |
| A wiped node replayed a complete log: 17.7 s for 4 million records, against 1.9 s for the files | A checkpoint drops the first entry of a log above 8 MiB, so an empty replica gets a snapshot. Comparing sizes is not needed, because every stored byte has passed through that log. Followers that are only behind are not affected. |
| A conversion needs the space of the whole used store | Kept. The sizing of `027f131` asks for three times the store. An exact figure needs a pass over the old store, and opening it changes the file times by which copies of versions 1 and 2 are detected. |
| A conversion delays the start | The Kubernetes probe allows an hour, or about 360 million records. `cluster up` waits for 120 s, or about 12 million; the nodes then go on, and the manual names `--timeout`. |

CPU time of the three core threads, in seconds, for 1.8 million compacted records. It is one run of each at a load average above 100, before the change to the prefetch, and only `027f131` had link-time optimization.

| Work | `027f131` | Files |
|---|---|---|
| `import --merge` of 200,000 random keys | 2.6 | 7.1 |
| The same with consecutive keys | 1.4 | 1.7 |
| 2,000 stops with 100 random `get`s each | 1.5 | 4.2 |
| 2 long stops with 100,000 random `get`s each | 20.0 | 30.4 |
| Undo of 50,000 scattered writes | 0.8 | 1.1 |
| Export | 1.5 | 1.8 |

So a random `get` costs about 13 µs more, which is the decoding of one block. A first scan of a partition pays that too. By computation, not by a profile, that explains about half of the 3% of `bench main` with 6,000 programs,
and its share falls with more programs, because a leader keeps the partitions that it has scanned. A long stop reads a page of 32 KiB for each such `get`, in both versions.

## What remains

### Missed and unmeasured targets

All times were measured on a loaded machine, and the engine's without link-time optimization.

| Figure | Target | State |
|---|---|---|
| Scan of a warm partition | 7 to 12 µs | 13 to 14 µs on 12 shards, and 22 µs shortly before a base merge |
| Reads per cold partition | 1.4 | Exceeded once about 40% of the partitions are in deltas: 1.83, and 2.0 in one experiment |
| CPU time per stop of `bench main` | That of LMDB | 3% higher at the median, with 6,000 programs. Not measured with 50,000. `bench scan` has not read from files. |
| CPU time of a restore, per million records | 9 to 12 s, as with LMDB | 24 s with the earlier engine, and not measured since |
| Merges never delay a commit | | Above 16 deltas they can, through full memtables. Without that rule, the deltas have no bound. |
| 22.5 million records per node, with 3,000 IOPS and 4 GiB | | Run on 8 and on 400 machines ([the time account](time-account.md#3-billion-records-on-400-machines)). |
| The figure of `027f131` for `bench full-size` | | Not measured. Its nodes refuse the new client, so the case must be built into the old one. |

### Open items

- History and results in LMDB grow faster than records: 210 against 84 bytes per stop and replica.
- A load through the log can rewrite each record up to 10 times (computed). An import of a URL installs files instead.
- A base merge needs about 80 MiB of free space, even to free space (computed). A value below 8 KiB that is replaced by a smaller one keeps its space until that merge.
- A delta with range tombstones is valid only in its own list, so a move or a backup of part of a shard must scan it into a `RunWriter`.
- The three conversion tests took 36 to 89 s each on a loaded machine.
- `bench full-size` times no bulk operations, and runs no job beside an import. Its client's memory at full size (about 6 GB) is computed, and the pause between its jobs is not measured at that size. Merges that the load leaves count toward the first job,
  its disk figures cover all processes of a host, and jobs of 375 programs reached no checkpoint.
- Merges before a checkpoint get at most 2 s, so the deltas can grow beyond 16 while checkpoints take several seconds each without a pause (by reading).
- After a restart, a copy of a shard keeps only complete files.
