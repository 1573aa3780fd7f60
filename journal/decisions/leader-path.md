# The leader's path, and what followers apply

## Problem

A stop of `main` took 110 to 116 µs of CPU time on a busy machine, and the target is 60. A model of a redesigned path needed 0.39 of the product's time. It applied a
stop once, at its proposal, kept outboxes in rings, indexed no link, prefetched the next stop, and let followers log entries as opaque bytes. It did not separate the
gains of these parts, and it had no failover, flow control or checkpoints.

**The target was missed.** With [shared inputs](shared-inputs.md), which give most of the gain, a stop takes about 0.77 of its former time.

## Method

`bench main --nodes 8 --programs 12000 -- --io-threads 0` (268,000 stops, no checkpoint), and a *long* job of 40,000 programs on 6 nodes (18 checkpoints). The builds had
no LTO and had frame pointers. They ran at the same time, on 32 shared vCPUs with a load of 50 to 140, so absolute times range from 85 to 195 µs.

Such pairs differ by up to 5% without any change, mostly with their number of rounds: 1,000 more Raft entries cost about 2 µs per stop. So small gains also have their
samples in `perf record -g`. The VM's encoder, which no change touches, shows whether two profiles are comparable.

## What was built

| Change | Pairs of `main`; of `tiny-state` | Profile, µs per stop |
|---|---|---|
| [Shared inputs](shared-inputs.md) | -22%, -16% | |
| Links are appended to a sorted list on every replica, and their deletions enter no overlay | -1%, -2%; -5%, 0% | Inserting, sweeping, deleting and freezing, in the long job: 8.9 to 4.4 |
| A checkpoint lists the links that stay in the log, instead of indexing them | The long job: +1% | The same: 4.4 to 2.4 |
| A memtable is an array up to eight keys, and short varints are appended without `memcpy` | 0%, -4%; -1%, -5% | `propose_stop`: about 7.5 to 6.4 |
| The leader keeps its unpacked blocks, and a command has the checksum of its attachment | Only together with attached links, below | Unpacking: about 2.6 to 1.6 |

All together, one pair each, against the start:

| Case | Before, µs | After | Ratio |
|---|---|---|---|
| `main`, the long job | 166.5 | 130.1 | 0.78 |
| `ping-pong` | 107.2 | 74.5 | 0.69 |
| `scan` | 284.9 | 216.1 | 0.76 |
| `hot` | 175.9 | 147.4 | 0.84 |
| `large-state` | 347.6 | 295.7 | 0.85 |
| `grouped-rows` | 279.9 | 259.7 | 0.93 |
| `text-report` (4.1 KB between nodes instead of 31.5) | 451.7 | 454.8 | 1.01 |

## Tried without gain

| Option | Result | Verdict |
|---|---|---|
| Followers skip every entry of a job | -6%, -7%, -9% | The upper bound of opaque entries. It defers work, and consecutive jobs reach checkpoints. |
| Followers do only what a checkpoint needs of a stop: unpack it, and append its writes and its link. They keep no outbox and no consumed set. | +12%, +1%, -7%, so nothing above the noise. The profile allows about 1 µs. | **Opaque entries are not built.** The leader would also have to log its ledger, and a new leader to replay its tail. Since nothing is gained, that failover was not timed. |
| Prefetch the image of the second next stop, and the partition of the next one, with `prefetcht1` | 0%, -1%, +1% | Dropped. A stop already loads its partition with overlapping reads, and the lookups for the prefetch miss the cache themselves. |
| Run a turn's plain stops first and propose them together, so that the VM and the write path do not alternate | A prototype: -3%, -5%, -7%. The complete version: -3%, 0%, +4%, 0%, -3%, +1%; `tiny-state` +3%, +12%, -4%, -2%. The profile: 0.7 µs. | Dropped. It adds a rule on which serializability depends. |
| Links as attachments, outside LZ4 | With the last row above: -8%, -2%, -1%. But 7% more log, and 67% more for `tiny-state`. | Dropped. Between hosts the bytes cost more. |

## Not built, by the profile

| Option | All that it could remove, of 100 µs | Reason |
|---|---|---|
| Apply a stop at its proposal, with a way back | The overlay (1.1) and the leader's decoding (0.9) | The insertion into the memtable and the ledger remain, and an undo log would replace the overlay. Checkpoints, snapshots, salvage and reads would need a second, released view. |
| Rings for outboxes and consumed sets | 1.7 on three replicas | Consumed sets are two inline ranges already, and a ring needs today's map to spill into. |
| Encode the offer into a buffer that is the ghost | 0.5 | The ghost and the offer share the image already. One copy into the frame remains. |

So the models of custody and salvage are unchanged, because no protocol has changed.

## The roofline

One profile of `main`, with 100 µs per stop, before the last two changes.

| Part | µs | The model |
|---|---|---|
| The VM, one run: decode 4.6, interpret 14, collect and encode 8 | 27 | 14.5 |
| The shared input: read, write, free | 4.6 | |
| Partition copies | 2.5 | |
| Link, trace, hooks, history and proposal | 10 | 9 with the row above and the inbox |
| Applying on three replicas | 10 | 0 |
| Inbox, outbox, acknowledgements, dispatch | 10 | |
| Frames and sockets | 10 | 12 |
| LZ4 and XXH3 | 6 | |
| The log | 4.3 | 3.4 |
| Unpacking inputs, Raft, rounds, page faults, status requests | 16 | |

- Across these rows, the launch of 35 KB on three replicas is about 16 µs per stop, by estimate: 14 copies and 12 checksums of the packed input, and zstd. No copy exceeds 1.2 µs.
- Also across them, rounds cost 12 to 25 µs, at 47 to 25 stops per entry. Each saving makes the rounds smaller, which takes back a part of it.
- The long job adds 11 µs on the store's thread, 2 for freezing the memtables and 3 for partition copies that were evicted.
- The VM, the launch, the sockets and the log alone take about half of the present time, which is near the target. No other single part has more than 3 µs.
- The VM has over half of the 205 µs of `rewritten-state`, so the other shapes need a faster VM to reach 0.7.
