# Sweeps on the nodes

**Problem.** `run --partitions` passed every name through the client twice, stored all names on the metadata shard, and sent one launch per partition. At 187 million partitions,
the client alone needs 13 minutes of CPU time (4.2 µs each). The target is 90 s on 400 one-core machines. [The architecture](../../docs/architecture/sweeps.md) has the mechanism.

## Roofline

A node has 470,000 programs in 90 s, which is 190 µs each on all replicas together, or about 100 µs with slack for uneven shards and other jobs. A program takes three commands (stop 0, its stop
and its result) on three replicas. At 575 network bytes and 803 log bytes, a node sends 3 MB/s and logs 4 MB/s. So only the CPU limits the sweep.

## Choices

Only the chosen designs were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the names are stored | On the shard that has listed them | The catalog would write and serve about 1 GB with one core. Without a stored list, a repeat would include partitions that programs have created. |
| A listing that runs twice | Each attempt has its own list, and the first record counts | One list with a cursor needs a fence against a late attempt that lists after the first launches. |
| The home of a program | The shard of its partition | With the usual hash, a batch of 512 launches has 512 homes among 1,600 shards, and each program crosses the network twice. |
| How that rule is known | A pattern in the job's number | A flag in the catalog would have to reach every caller of `locate_program`, also in restores and on data shards. The cost is one more range per sweep in the shards' sets of deleted jobs. |
| Whether a job is launching | The job's record names the operation | Heartbeats of the coordinator stop during a failover, and would make a repeat without a job id take the nodes for a live client. |
| The key of inputs at a URL | The hash of their ids, from a first operation | With a hash of the URL, a repeat would omit new files silently, and an invalid row would leave a job. The cost is a second parse. |
| A repeated id at a URL | Found by the shuffle of an import | Sending hashes to the coordinator takes 8 bytes per row on the metadata shard. |
| Logging folds | The last value of each entry | One value per fold added 460 log bytes per program. |
| Several folds in one run of the VM | Not built | It would save the 17% for decoding and encoding, but a value would no longer pass through JSON between calls. Tuples and int keys would then depend on the batch. |
| Folding in a tree | Not built | For 16 parcels and a top 100, a tree of 64 handles 73 items per program instead of 116, which is about a tenth of the total. |

## Measurements

`bench sweep --nodes 3 --programs 100000`, with release builds without LTO. Both versions ran at the same time, once, on a machine with a load of 160 on 32 cores, so the CPU times are too high by an unknown factor.

| With `--combine` | Client launches | Nodes launch |
|---|---|---|
| CPU time of the nodes per program | 157 µs | 148 µs |
| The same without `--combine` | 113 µs | 94 µs |
| CPU time of the client | 0.42 s | 0.08 s |
| Messages between nodes per program | 1.42 | 0.05 |
| Bytes between nodes per program | 1,421 | 575 |
| Log bytes per program, on all replicas | 1,507 | 803 |

With 200,000 programs and before the last two changes below, the nodes took 199 and 172 µs, and the client 0.85 and 0.10 s. Those runs include checkpoints. In `bench full-size` with 2.1 million records on
3 nodes, the sweep took 24.5 s of the nodes' CPU time, and the client received 1,748 bytes.

The changes were not measured one by one. A profile of 16 records per partition, before the last two, gave these shares of the nodes' time.

| Part | Share | Change |
|---|---|---|
| The VM, mostly for `combine` | 34% | |
| Of that, sorting | 13% | Lists that begin with different ints are compared directly, with the same gas. |
| Applying entries on three replicas | 14% | |
| Reading the partition | 6% | |
| Listing | 3% | A scan passes small partitions, because each seek read 32 KiB ahead. |
| Checking launches | 2% | |

The rest has no part above 3%.

## What remains

- The 100 µs are not shown. The next step would be one command for a program whose stops are all on its home, instead of three with two transfers.
- Retained bytes still grow with the number of partitions: each program keeps its input hash, its id, its counts and its trace. Store sizes suggest about 150 bytes per replica. Ranges of statuses
  would end `program trace` and `job profile` for such jobs.
- On that loaded machine, 100 programs of 10 hops took 0.3 s alone, and a median of 2.0 s beside the client's sweep and 1.9 s beside the nodes' one. That misses the limit of twice the time, and needs a quiet machine.
