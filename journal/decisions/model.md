# Exhaustive models of custody transfer and of rejoin

## Problem

The simulator samples interleavings; it cannot show that none is left. The hop, the chain, its collection, cancel and fetch
are small enough to search completely, once Raft and disks are taken as given.

## What is modelled

`crates/meshvm-model`: one program and three shards. Each stop increments the shard's counter, and the value that it read
selects the next shard. Another client may increment one counter once, so a zombie and its successor can read different
data and take different routes. Faults are elections, ghost evictions and cancellations. Messages are lost, duplicated and
reordered without limit.

The input stays at the home, which deletes it with the result. With `is_recovering`, one shard restarts from any earlier state of its log,
as in `cluster recover`, and the others abandon the program at any later time.

Not modelled: flow control, several programs, parts of inputs, cuts, checkpoint links and their early collection. The simulator covers
them. An acknowledgement leaves the replicated outbox at once, whereas the code logs it later; one that an election forgets is a lost
message here.

## Options

| Question | Option | Outcome |
|---|---|---|
| Network | A set that only grows | Not built. It covers loss for safety, but a message is never gone, so it cannot show that retries suffice. |
| | A bounded set with explicit loss and duplication | Chosen. The second slot multiplies the states by 15 (3 stops, 1 fault). |
| Completion | stateright's `eventually` | Not used: it is documented as unsound on cyclic graphs, and retries are cycles. |
| | A backward search from the finished states over protocol steps only | Chosen, about 30 lines. A delegate's steps do not count, because it may have crashed. |
| Bounds in CI | 3 stops, 1 fault, 2 messages, and 2 stops, 2 faults, 2 messages | Over a minute. Moved out of CI. |

## Results

`cargo test -p meshvm-model` runs the rows marked CI. `cargo test --release -p meshvm-model -- --ignored` runs the others, in about 15
minutes. No search found a violation. The four largest rows were not repeated after the input was added, which left the counts of the
first four unchanged.

| Stops | Faults | Messages in flight | Fetch | States | Run |
|---|---|---|---|---|---|
| 3 | 1 | 1 | no | 235,243 | CI |
| 2 | 2 | 1 | no | 392,366 | CI |
| 2 | 1 | 2 | no | 349,273 | CI |
| 2 | 1 | 1 | yes | 646,776 | CI |
| 2 | a recovery | 1 | no | 27,594 | CI |
| 2 | 1 and a recovery | 1 | no | 632,731 | ignored |
| 2 | a recovery | 1 | yes | 542,242 | ignored |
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
| Input kept until the result | The input of an unconsumed transfer is stored | 7 |
| Refusal of earlier jobs after a recovery | Each stop commits once | 6 |
| Revival | Completion stays reachable | |

Without the epoch check no stop runs twice, because deduplication still admits only one. What breaks is freshness: the zombie
commits a value computed from a read that is older than another client's write.

## Founding and rejoin

`rejoin.rs` has three replicas of one shard with a reduced Raft, from `cluster init` on. Answers to a rejoin query are given at different
times, and any replica may restart, be wiped or be rolled back. A rollback coincides with no other loss. No new leader may lack a commit.
Not modelled: membership changes, delayed appends, and the replicated index, which only stops more shards.

| Epochs | Entries | Faults | Delayed votes | States, up to symmetry | Run |
|---|---|---|---|---|---|
| 2 | 2 | 2 | no | 1.3 million | CI |
| 1 | 2 | 2 | yes | 0.2 million | CI |
| 2 | 2 | 2 | yes | 2.0 million | ignored |
| 2 | 2 | 3 | no | 9.1 million | ignored |
| 3 | 3 | 2 | no | 18.5 million | ignored |
| 2 | 2 | 3, with marks and any rollbacks | no | 78.7 million | ignored |

- Only the search with marks found a violation, which is [fixed](unconfirmed-shards.md#reused-generations). With one epoch and one entry, only losses beyond the promise stall the shard.
- A commit is lost without any one of: the second answer, the floor, the adopted epoch, the count of blank disks, the permission of
  `cluster init`, its check for entries, its check for data, and the nonce of a vote. It is also lost with two old copies.
- I expected the nonce to matter only after two overlapping losses. It takes only a voter's old copy and then a candidate's restart.
- The first search found one limit. While `cluster init` runs, a shard that loses both copies of its first commit is founded again, even
  if the third replica gets an entry just after its answer. That is [fixed](../bugs/B136-founding-over-a-lost-commit.md).
- The first version, with an action for each request of `cluster init` and without symmetry, did not finish in 200 s.
