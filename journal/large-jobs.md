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

## Misses

- The maximum is still above the target of 0.5 s. No idle machine has been measured.
- 2 million programs took 227 s of node CPU, and 200,000 took 18.6 and 20.6 s, each with the small jobs beside them. That is 11 to
  12.2 times, against a target of 11. The smaller job has one checkpoint and the larger 27, whose thread takes a third of its CPU.
- Imports have no quota, so they can still make all writes wait for a checkpoint.
