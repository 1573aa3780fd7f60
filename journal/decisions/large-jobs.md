# Small jobs beside millions of programs

On 3 nodes, launching or cancelling 2 million programs delayed a small job by seconds and caused elections ([workers](workers.md)).

## Causes

- A launch batch was limited only to 1 MiB, so it had thousands of launches. A node handled all queued batches in one round.
- The large job filled the memtables faster than checkpoints emptied them. Then all stops, launches and appends waited.
- The core's thread split the memtables at the start of a checkpoint and freed them at its end, both in linear time.
- 4,096 running programs per node made every round long, and a small job needs many rounds in sequence.

Range sets and the catalog's id blocks were not among the top entries of the profile.

## Changes

1. A launch batch has at most 256 launches.
2. While a node's memtables are full during a checkpoint, each job has a quota, there and on the node's peers. A local quota would not
   do, because two thirds of a node's writes come from other leaders. A node announces this for at most 5 s per checkpoint.
3. The store's thread frees the memtables, and caches 16 unpacked blocks instead of one. Memtables of small values are not split.
4. A job with over 32,768 launches per node runs 1,024 programs per node. Smaller jobs keep 4,096, which costs less CPU.

## Measurements

The small job has 100 programs of one hop, and takes 0.03 s alone, with the start of its client. The 32 cores were overloaded by
other work, at times so much that it took 1 s alone. Each row is one run of a build without LTO, so small differences mean nothing.

| Large job | Build | Load average | Small job, median / maximum | Elections |
|---|---|---|---|---|
| 2 million endless loops, launch | before | 69 | stalls of 2.6 to 16.1 s | 30 |
| | 1 to 3 | 118 | 0.82 / 1.71 s | 0 |
| | 1 to 3, always 1,024 | 134 | 0.47 / 1.44 s | 0 |
| | the same | 175 | 0.69 / 1.36 s | 0 |
| | the same, batches of 128 | 152 | 0.48 / 1.94 s | 0 |
| | the same, batches of 64 | 369 | 0.44 / 8.8 s | 0 |
| | always 512, batches of 64 | 175 | 0.49 / 1.00 s | 0 |
| Their cancellation | before | 88 | 1.77 / 3.86 s | 19 |
| | 1 to 3 | 94 | 0.55 / 1.31 s | 0 |
| | 1 to 3, always 1,024 | 172 | 0.23 / 0.99 s | 0 |
| | the same | 230 | 0.29 / 0.58 s | 0 |
| | always 512 | 165 | 0.16 / 0.94 s | 0 |
| 2 million programs of one hop | 1 to 3 | 140 | 0.63 / 1.34 s | 0 |
| | 1 to 3, always 1,024 | 82 | 0.25 / 0.43 s | 0 |
| | 1 to 4 | 241 | 0.29 / 0.72 s | 0 |
| | 1 to 4 | 439 | 0.47 / 2.57 s | 0 |
| 200,000 programs of one hop | 1 to 4 | 214 | 0.29 / 0.51 s | 0 |
| | 1 to 4 | 515 | 0.51 / 1.92 s | 8 |

Batches below 256 showed no gain, and the launch took 58 and over 100 s instead of 31 s. Of changes 1 to 3, only the quota was
measured by itself: in the simulator, with slow checkpoints, a small job takes 1.4 s without it, and at most 0.22 s with it.
That was one seed with a budget of 8 MiB, and 4 of 12 seeds had a small job of 0.5 to 1.1 s. When the quota ends, the refused launches return
at once, and can fill the last 600 KB of the memtables before the peers hear of the next lag. With 16 MiB, the least that a node accepts,
and with 32 MiB, none of the 12 exceeded 0.5 s. With 16 MiB and twice the launch rate, seeds 5, 15, 18 and 23 of 24 still have a small job of
1.6 to 2.4 s, because the memtables reach 150%. That was [fixed later](../bugs/B131-burst-after-checkpoint.md).

## CPU per program

A job of 200,000 programs has one checkpoint, and one of 2 million had 27. They stored waiting launches and the links of finished programs.

5. The client launches only about 8,000 programs per node ahead of their results.
6. A busy shard still sweeps its oldest links, at most 1,024 per tick. No shard sweeps while the quota of change 2 applies,
   because tombstones fill the memtables too.

Node CPU for programs of one hop on 3 fresh nodes, in three alternating runs at a load average of 14 to 38, without that pause:

| Build | 200,000 | 2 million | Ratio |
|---|---|---|---|
| 5 and 6 | 10.9, 10.6, 10.9 s | 146, 150, 146 s | 13.4, 14.1, 13.4 |
| Without 5 | 11.1, 10.6, 9.8 s | 194, 177, 161 s | 17.5, 16.7, 16.4 |
| Without the sweep of a busy shard | 10.4, 9.7, 8.1 s | 162, 152, 158 s | 15.6, 15.7, 19.6 |

A later build with the pause gave ratios of 13.5 and 13.8. An earlier ratio of 11 to 12.2 included the CPU of small jobs on both sides.
All these builds had the suspension below, which does nothing while one job runs.

## Imports

An import has the quota of change 2, and batches of at most 1,024 records. Beside 2 million records, the small job's median and
maximum were 0.03 / 0.14 and 0.03 / 0.13 s with the quota, and 0.08 / 0.42 and 0.06 / 0.15 s without it, at a load average of 17 to 35.
At 96 they were 0.20 / 0.36 s with it. The batch limit was not measured by itself.

## Rejected: suspending the busiest job

A majority vote, weighted by gas, found the job that kept a node busy. That job waited for up to 0.5 s while a new one ran there.
The small job's median / maximum, in two alternating runs at a load average of 15 to 35:

| Beside 2 million programs | With suspension | Without (chosen) |
|---|---|---|
| Run | 0.07 / 0.22, 0.07 / 0.52 s | 0.19 / 0.36, 0.17 / 0.38 s |
| Detached launch of endless ones | 0.14 / 1.02, 0.17 / 1.41 s | 0.38 / 1.16, 0.47 / 1.88 s |
| Their cancellation | 0.07 / 0.60, 0.08 / 0.98 s | 0.20 / 0.91, 0.21 / 0.96 s |

It lowered the median but not the maximum, and the large run took 69 and 76 s instead of 54 and 50. In the simulator one small job of 20
took 675 ms instead of 17, and at a load average of 100 a real one took 21 s. Neither was traced. No run had an election.

## Misses

- Beside a detached launch or a cancellation, the maximum is above the target of 0.5 s. No idle machine has been measured.
- Cancelling 2 million programs takes about 40 s until the last result.
- Ten times the programs cost 13.4 to 14.1 times the CPU, against a target of 11.
