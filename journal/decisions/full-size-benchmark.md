# A benchmark of 3 billion records on a client of 32 GiB

## Problem

The users have 3 billion records in 187.5 million partitions, and `bench main` has 1.6 million. Its generator had a name
and a Zipf weight per partition, it wrote all records to a file, and its check loaded that file and the export. At full
size that is 12 GB of tables, two files of 750 GB, and 530 GB of parsed records. These sizes, and all others at full size
below, are calculated.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Partition names | A four-round Feistel permutation of the nine-digit numbers, in the radices 31,250 and 32,000. Its inverse maps an exported name to its index. | Consecutive numbers or an affine map, whose regular gaps would compress better than the random names of `main`. |
| Zipf sampling | The rejection sampler of `rand_distr`, with constant memory. | A second generator for this case alone, which could drift from `main`. |
| State of the check | Per touched partition, the last ticket and the corrected parcels. The records are generated again when they are needed. | Whole touched partitions: 2.8 KB for each of up to 22.5 million. The changes take about 2 GB. |
| Untouched partitions | The count, and the sum of the lines' XXH3 hashes. Parts add up in any order. | XOR, which misses an even number of extra copies. |
| When to check | After the last job. | Between the jobs, which gives the nodes seconds for their checkpoints. During the jobs, which takes the client's CPU. |
| When to generate inputs | Before each job, into the page cache, without a sync. The pause is reported, and the nodes' counters include it. | All in advance: 34 GB exceed the client's memory, so its disk would limit the jobs. A sync: 14 s per job at 125 MiB/s. |
| Disk operations | The counters of the host's disks, which a cloud's cap applies to. | `/proc/self/io`, which counts system calls and bytes, but not the device's operations. |

## The shape is unchanged

A seed now yields other records. With 20,000 partitions and seed 4, before and after the change:

| Case | Share of the most popular successor | Of the first 100 | Distinct successors | Bytes after deflate |
|---|---|---|---|---|
| `main` | 3.13%, 3.18% | 25.59%, 25.52% | 19,888, 19,887 | 11,535,520, 11,536,853 |
| `hot` | 20.41%, 20.35% | 73.59%, 73.66% | 13,529, 13,532 | 10,867,322, 10,876,462 |

## A quicker check

On 400 machines the check of 1,000,000 results took the 8-core client 4.5 minutes, before the digest began. For each job it wrote and parsed 1.7 GB of inputs, formatted and parsed the JSON of 750,000 partitions, and ran
and freed those on one thread.

No stop changes a field that decides a route. So each result is now traced on its own, in parallel, against parcels that are generated as structs. That leaves the tickets and revisions, which one sort by partition and ticket checks.
The old replay also refuted tickets that form a cycle with the programs' orders, so a topological sort keeps that. A test exchanges each pair of consecutive tickets, and requires the same verdict from both checks.
The digest needs only the corrected parcels of a touched partition, and the whole check runs while the nodes compute theirs.

For 21,000 results on 22.5 million records, the check took 7.0 s of CPU time on a loaded machine. So a million should take 8 cores about 42 s, beside the digest.
The digest of the stored records now reads pinned files, like an export, and not pages from the core. That took it from 78 to 38 s of CPU time for 22.5 million records.

## Bulk operations, and work beside the jobs

| Question | Choice | Rejected |
|---|---|---|
| The empty cluster of a restore or an import | A local run starts one. A remote run prints the URLs and digests, and a second run on an empty cluster reads that report. | `restore --overwrite` or an import onto the same records: the digest would be right even if nothing were written. A second cluster on the same machines, whose files and memory would change the first. |
| The rows beside the jobs | New partitions, whose names lie between the others. The nodes generate them for the digest. | Changes of existing parcels, which would make the routes depend on the timing. |
| Making merges run | Four small deltas, and a fifth with 12% of the records and their generated values. That makes a merge into the base due, and with five deltas a busy node does not postpone it. | The imported rows alone: 50 per second and node fill no memtable. Smaller checkpoints, which change the job and cause only merges of small deltas. `cluster compact`, whose merges are not paced. |
| Showing merges | The counter `record_merge_microseconds`. | The merged bytes alone, which count when a whole shard is finished. |

### Results on three nodes

Each node has 7.5 million records of its own and 22.5 million with replicas, as at full size. These are single runs of a build without link-time optimization, with a `file://` location, at load averages of 90 to 280.
So only CPU times count. On the 400 machines, the digest took 1.8 times the CPU time that it took here.

| Operation | CPU time per node | Client | Bytes per node | Target on one core |
|---|---|---|---|---|
| Export to Parquet | 26 s | 0.07 s | 357 MB | 60 s |
| Import of those files | 67 s | 0.10 s | | 180 s |
| Backup; the next one | 6.2 s; 5.1 s | 0.05 s; 0.04 s | 205 MB; 1.1 MB | 30 s; 10 s |
| The same, [without a scan for the count](url-backups.md#counting-the-records) | 0.7 s; 0.4 s | | | |
| Restore | 16 s, and 23 s in a second run with deltas | 0.05 s | | 60 s |
| Combined sweep, launched by the client | 136 s | 7.9 s | | 90 s |

With `--with-merges --with-import`, all three nodes merged during all 20 jobs, and no election occurred.

## Limits

- The sampler calls the platform's `pow`. If several machines generate parts of one dataset, they need the same
  implementation of it, since a difference in the last bit can change a successor.

## Eight machines

**The question.** Do the bulk operations reach their targets on one core per node, with capped disks of 8 GiB and an object store on another machine, and do imports or merges slow the jobs there? One machine has neither such cores nor such disks.

The build is `cf8127bc` without the changes for [one machine](one-machine.md). [The manual](../../docs/scale.md#eight-machines) has the times. All targets are met but the sweep's, which took 171 s instead of 90.
It costs 188 µs per program, and the nodes used only half of their cores. What they waited for was not traced.

An earlier set of eight machines had run the jobs in 1.95 s, and this one took 2.63. So `027f131` and this build alternated on the second group, with 1,000 programs of `main`: 2.50, 2.27, 2.48 and 2.57 s against 2.41, 2.40, 2.47 and 2.54 s.
A hop takes about 60 ms there while the nodes use a third of their cores. Without a grid there is no run-ahead, so it waits for about seven rounds of up to 8 ms. Shorter rounds for small clusters were not tried.

## 400 machines

**The question.** What is the median of 20 jobs after the changes for [slow homes](slow-homes.md), beside 20,000 imported rows per second, and against Valkey on the same machines? Does a sweep of 187 million partitions finish?

The build is the same, and [the manual](../../docs/scale.md#400-machines) has the times. All 1,000,000 results and the digest were right, and the import kept 19,850 rows per second.

- The median is 1.06 times that of `main`, and the worst job 1.6 times. **Twice Valkey's speed is missed:** 1.5 times with the full data, and 1.6 with the small set.
- The client is now the largest part. The median job's last launch was acknowledged after 3.0 of its 4.4 s, and those of `main` after 2.2, 4.1 and 2.8 of 3.8, 5.1 and 4.1 s.
- Checkpoints wrote 0.7 KB per stop over the 20 jobs, and no merge ran.
- The sweep took 125 µs of node CPU time per program, so the nodes used a third of their cores. It sent 1.1 KB per program between nodes, and the client took 3.7 s of CPU time.
