# Admission and the hot partition

## Problem

In `bench hot` a fifth of the stops are on one partition. It took 17 to 28 s on a quiet machine, against 5 to 6 s for Valkey, with 300 to
430 µs of CPU and up to 5 messages per stop.

## What was wrong

Admission was work-conserving on purpose: a ghost that waited for a congested queue did not count against starting new programs, so that
programs which avoid the hot partition would not wait. The guess was that evicted ghosts are cheap to rebuild on idle nodes.

They were not on idle nodes. A fifth of the programs that wait for the hot partition come from that same partition, and so do a fifth of
all links. The profile of the hot node showed 88 of its 160 µs per stop in serving links, each of which unpacked a whole entry of up to 256 KB.

| Change | Effect |
|---|---|
| A former delegate forwards a state request that it cannot serve | After faults, the drain of a 50,000-program chaos run fell from over 60 s to 28 s. Each such request had held a slot of the window until its timeout. |
| A queue may request three times its share | No gain: `hot` stayed at 17 to 26 s. The window was not the limit; the rebuilds were. |
| A job starts no programs on a node where 4 MiB of its states wait; commands are packed in 12 KB blocks | 25,000 programs on a busy machine: 32.0 s and 309 µs per stop became 22.3 s and 186 µs. |
| Programs in motion per node: 64 MiB became 21 MiB | The same job: 12.9 s and 165 µs, and 1,700 rebuilds instead of 9,100. The full job on a quiet machine: 8.5 s. `main` was unchanged (6.6 s and 6.8 s), with 95 MiB less memory. |
| One small entry in flight per shard instead of two | `main`: 40,000 entries instead of 71,000, 237 MiB instead of 273 MiB, the same time. |
| 3 or 4 I/O threads per node | No gain: 9.2 s and 9.1 s against 8.5 s and 8.4 s. |

These are single runs.

## The cost

Programs of the *same* job that would avoid the hot partition now start at the pace of that partition. Other jobs are not held back, because
the limit is per job.

The hot node's other leaders are moved away separately ([leader balancing](leader-balancing.md)).
