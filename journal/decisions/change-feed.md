# The change feed

Users had no correct way to get corrections downstream. `job changes` has no position, omits imports and undos, and reread 40 MB to find 100 new changes. An outbox partition misses
changes after an undo. [The architecture page](../../docs/architecture/feeds.md) has the result.

## Options

| Question | Option | Verdict |
|---|---|---|
| The log | One per feed | Not built. Each write of a program would be compressed and stored again. |
| | The history, with the values of imports and undos | Chosen. A program's write costs one clock read. The price is that a feed with a prefix retains and scans the programs' writes to other partitions too. |
| A position | An epoch and a log index | Planned, and not built. A cluster that restarts from copies of all its disks repeats both, so the cursor would skip changes. `cursor_is_refused_after_all_disks_went_back_in_time` has that schedule. |
| | A block's key, and 16 bits of its hash | Chosen. |
| `--part` | The hash modulo N | Not built. Each part would scan all shards, and have a cursor of full size. |
| | A range of the partition hash | Chosen. A part reads only its shards, and a cursor works for any part within its own. A move of hash ranges needs the order of ownership in the reader, and no other cursor format. |
| The snapshot | A cut that stays open for the retention | Not built. Every first write of a record would log a before-image for a week, and no shard could install a file. |
| | Each leader copies the cut into blocks | Chosen. The first cut in the table wins, so competing clients need no lease. |
| The retention's clock | The leader's Unix time | Built first. Seed 17 of the simulator jumped one node's clock, and it deleted a snapshot with a retention of 600 s. |
| | A stored clock per shard that only running leaders advance | Chosen. |
| Record files | Always declined while a feed covers a record | Built first. `meshvm chaos` would then have installed no file at all. |
| | Declined above 8 MiB of values | Chosen. A file of 4 MiB can unpack to more than an entry may have. |
| Decided atomic programs | Always ask all homes first | Not built. An idle poll would take two rounds, and a part would need all shards. |
| | Only if a shard of the read has locks | Chosen. |
| An idle follower | The timeout of result polls | 4,000 requests per second with 1,600 shards, by calculation. |
| | 4 ms per shard, within 0.5 and 5 s | Chosen: 320 per second. A paused leader is noticed that much later. |

## Omitting the decisions below the cut is not enough

The design said that a snapshot's stream omits the decisions below its cut. Two programs that only `add` share a lock. With a count of 0, let the one that adds 1 be in the cut, and let
the one that adds 10 reach the shard first. The snapshot has 1, and the history has 10 and then 11. Without the second write, the replica ends at 10. With it, the feed shows 1, 10, 11, and 10 is in no
serial order that begins with the snapshot. So the late commit stores its amounts, and a read returns 1, 11.

## Measurements

A release build without link-time optimization ran 4 nodes on 32 shared cores, at a load average of 200 to 400. So the wall times are upper bounds, and the CPU times include the nodes' other work.

| `main` with 8,000 programs, on two clusters at once | Pair 1 | Pair 2 | Pair 3 | Pair 4 |
|---|---|---|---|---|
| CPU seconds of the nodes with a feed | 22.0 | 22.4 | 28.8 | 26.6 |
| Without | 22.4 | 22.7 | 30.0 | 24.4 |

The clusters took turns at having the feed. The sums differ by 0.3%, and single pairs by -4% to +9%. A build from before the feature was not compared; without a feed, a stop has one more test of an empty list.

| Read, with 16 shards unless stated | Wall time | Client CPU | Node CPU |
|---|---|---|---|
| 341,000 changes of that job, three times | 0.9, 1.4, 1.3 s | 0.45 s | 0.44, 0.45, 0.38 s |
| 500,000 imported records, three times | 2.0, 2.9, 1.4 s | 0.6 s | 1.7, 1.6, 0.6 s |
| Their part 1/4 | 0.5 s | 0.16 s | 0.15 s |
| 100 changes after those | 0.07 s | 0.014 s | 0.01 s |
| 100,000 records in 1,600 shards, three times | 9.0, 5.2, 4.9 s | 0.7 to 0.9 s | 8 to 14 s |
| Nothing new in 1,600 shards | 2.0 s | 0.13 s | 2.4 s |

A consumer takes 1.2 to 1.3 µs of CPU time per change, on several threads. That allows more than 500,000 changes per second, but the best wall time on this machine was 375,000.
A follower had a change 2 ms after its import was acknowledged, and 14 ms at most, in 20 trials. The cursor of those 1,600 shards had 5,600 characters, and stays below 22,400 if each shard has had its own elections and 10^8 writes.
