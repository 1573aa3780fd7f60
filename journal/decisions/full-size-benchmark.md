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
| State of the check | Per touched partition, the last ticket and the corrected parcels. The records are generated again for each job and for the export. | Whole touched partitions: 2.8 KB for each of up to 22.5 million. The changes take about 2 GB, and the partitions of one job at most 3.2 GB. |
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

## Limits

- The largest run so far had 1.5 million records, on 3 nodes of a debug build. It shows that the case works, and its
  times mean nothing.
- All records pass through the client, in `load_records` and `read_records`. An import and a sweep on the nodes replace
  those two functions.
- The sampler calls the platform's `pow`. If several machines generate parts of one dataset, they need the same
  implementation of it, since a difference in the last bit can change a successor.
