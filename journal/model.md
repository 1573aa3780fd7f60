# An exhaustive model of custody transfer

## Problem

The simulator samples interleavings; it cannot show that none is left. The hop, the chain, its collection, cancel and fetch
are small enough to search completely, once Raft and disks are taken as given.

## What is modelled

`crates/meshvm-model`: one program and three shards. Each stop increments the shard's counter, and the value that it read
selects the next shard. Another client may increment one counter once, so a zombie and its successor can read different
data and take different routes. Faults are elections, ghost evictions and cancellations. Messages are lost, duplicated and
reordered without limit.

Not modelled: Raft, disks, flow control, several programs, checkpoint links and their early collection. The simulator covers them.

## Options

| Question | Option | Outcome |
|---|---|---|
| Network | A set that only grows | Not built. It covers loss for safety, but a message is never gone, so it cannot show that retries suffice. |
| | A bounded set with explicit loss and duplication | Chosen. The second slot multiplies the states by 15 (3 stops, 1 fault). |
| Completion | stateright's `eventually` | Not used: it is documented as unsound on cyclic graphs, and retries are cycles. |
| | A backward search from the finished states over protocol steps only | Chosen, about 30 lines. A delegate's steps do not count, because it may have crashed. |
| Bounds in CI | 3 stops, 1 fault, 2 messages, and 2 stops, 2 faults, 2 messages | Over a minute. Moved out of CI. |

## Results

`cargo test -p meshvm-model` runs the first four rows, in 14 s on a loaded 32-core machine. `cargo test --release -p
meshvm-model -- --ignored` runs the rows marked so, in about 13 minutes. No search found a violation.

| Stops | Faults | Messages in flight | Fetch | States | Run |
|---|---|---|---|---|---|
| 3 | 1 | 1 | no | 235,243 | CI |
| 2 | 2 | 1 | no | 392,366 | CI |
| 2 | 1 | 2 | no | 349,273 | CI |
| 2 | 1 | 1 | yes | 646,776 | CI |
| 3 | 3 | 1 | no | 34,080,153 | ignored |
| 3 | 2 | 2 | no | 71,273,588 | ignored |
| 3 | 1 | 1 | yes | 10,310,627 | ignored |
| 2 | 2 | 1 | yes | 5,799,600 | ignored |

Completion stays reachable, with nothing left stored, from every state of 3 stops with 2 faults, and of 2 fetched stops with 1 fault.

| Mechanism removed | Violated property | Steps |
|---|---|---|
| Deduplication | Each stop commits once | 6 |
| Epoch check on commit | Each stop reads current data | 6 |
| Commit before offer | The result reflects every committed stop | 6 |
| Collection only after the result | The chain of an unconsumed transfer is complete | 8 |
| Version check of a fetched stop | Each stop reads current data | 5 |
| Revival | Completion stays reachable | |

Without the epoch check no stop runs twice, because deduplication still admits only one. What breaks is freshness: the zombie
commits a value computed from a read that is older than another client's write.
