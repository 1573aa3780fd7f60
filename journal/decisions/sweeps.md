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

## What remained

- The 100 µs are not shown. The next section adds one command for a program that only reads its home, instead of three with two transfers.
- Retained bytes still grow with the number of partitions: each program keeps its input hash, its id, its counts and its trace. Store sizes suggest about 150 bytes per replica. Ranges of statuses
  would end `program trace` and `job profile` for such jobs.
- On that loaded machine, 100 programs of 10 hops took 0.3 s alone, and a median of 2.0 s beside the client's sweep and 1.9 s beside the nodes' one. That misses the limit of twice the time, and needs a quiet machine.

## One command per reader, a larger window, and yielding

**Problem.** The sweep took 185 s on 400 machines, with a third of each core in use. A large job runs 1,024 programs per node, and each took three commits in sequence. A commit first waits for the one in flight.
At about 90 ms per commit that allows 2,500 programs per second and node, which is the measured rate.

Four local nodes with `--spans-hosts` and 35 ms added to each `fdatasync` show the same: 1,750 programs per second and node, with a quarter of a core. They had 400,000 partitions of `bench full-size`.
The rows are single runs of one build without LTO, with a switch per change. The nodes were not pinned, and the load average was 140 to 170 on 32 cores. So times below 20 s are limited by the CPU.

| Change | Time (s) | CPU time per program (µs) |
|---|---|---|
| None | 57.4 | 147 |
| One command for a reader of its home | 26.0 | 102 |
| That, and 2,048 running programs per node (chosen) | 19.0 | 94 |
| 4,096 | 19.5 | 96 |
| 4,096, and pages of 4,000 names instead of 1,000 | 20.9 | 99 |

With all changes, and alternating with the build before them, which had LTO, the sweep took 31.6, 21.2 and 24.4 s against 64.9 and 52.4 s, and 103, 101 and 103 µs against 127 and 121. The load averages were 90 to 170.

Admitting a local transfer before its commit would also help programs that write. It was not built, because the leader would have to predict sequence numbers and log indexes.

Of the remaining CPU time, the fold has 28%, the stop 17%, checkpoints 12%, applying entries 11% and listing 4%. Sorting has 13%, because the top 100 have equal weights, which the comparison of first ints does not decide.

**Small jobs.** 100 programs of 10 hops took 0.13 to 0.17 s alone on those nodes, without the added delay. The first four rows have pauses of 0.5 s between them, and the others of 0.05 s and a tenth of the partitions.

| The sweep | Median beside it (s) | Ratio | Programs per second and node |
|---|---|---|---|
| Before | 1.52 | 10 | 3,400 |
| One command, no yielding | 0.80 | 6.2 | 5,300 |
| Yields, with 60 gas per µs | 0.66 | 3.9 | 3,700 |
| 30 | 0.47 | 3.6 | 3,000 |
| 30, and one start per step | 0.33 | 2.7 | 1,400 |
| 15 (16 was chosen) | 0.24 | 1.7 | 840 |
| 4 | 0.17 | 1.2 | 240 |

So the guard costs a sweep most of its speed for as long as other jobs keep a node busy. A stop therefore makes it yield for only 20 ms, and a higher priority ends the yielding. A limit on the running programs
was rejected for this, because its effect depends on the commit latency. The listing does not yield, and one small job of each run took 0.7 s near the start of the sweep.
