# The read set: checking writes by key

It replaces the indirect origins of [the first design](write-conflicts.md).

## Problem

Following values through the VM took 35 bugs, and still lost the update in `n = get(key); hop(a); hop(b); put(key, n + 1)`. Scalars and
comprehensions cannot carry anything, and each limit on the origins of a value or a state was a lost update (B181, B385, B389, B397).

The new invariant is about keys: a program that has read a record never puts over a later version that it has not read.

## The rule

Missed and false conflicts, against what each case intends. The two releases ran on clusters with a second writer, and the other rows are a
model. The user cases were written to separate the rules, so they are no frequencies.

| Rule | Statements of `copies.rs` (82 / 29) | [Earlier cases](conflict-cases.md) (12 / 4) | User cases (12 / 11) |
|---|---|---|---|
| Indirect origins (027f131) | 7 / 0 | 6 / 0 | 10 / 0 |
| Direct origins only (0.2.0) | 69 / 1 | 10 / 0 | 10 / 0 |
| A version per record | 31 / 6 | 9 / 1 | 3 / 2 |
| A hash per record | 31 / 6 | 9 / 1 | 3 / 1 |
| A digest per read | 31 / 6 | 9 / 1 | 4 / 4 |
| The first read counts | 0 / 29 | 0 / 4 | 0 / 2 |
| A reread is always required | 31 / 6 | 9 / 1 | 3 / 8 |
| **A digest per read, and direct origins** | 23 / 7 | 7 / 1 | 2 / 3 |

- Versions need a stamp per record, tombstones with a horizon, a counter per partition (a delegate computes the state before the leader
  assigns a position), and changes to the store, imports, undo, backups, caches and eight hosts. A digest needs none of that.
- If the first read counts, 39 of 50 interleaved `reconcile.py` programs fail. A required reread fails programs without any other writer.
- A hash per record raised the log by 25% and the network by 53% at 16 records per stop. 48 bytes per stop raised them by 9% and 14%.
- Direct origins stay, as *ETags*. Without them, `assert get(key); put(key, stale)` overwrites, and a scanned record conflicts with its neighbor.
- `delete` after only a `scan` is unchecked, or draining an inbox beside a producer would always conflict.
- 19 statements that 027f131 refused are now written. All read the key again before the write. `get(key) + stale` and
  `(get(key) + stale)[1:]` then differ only in intent, so this is a contract.
- In the model, counting an own `add` as a read lost 1,253 updates in 3,000 seeds, and forgetting evicted reads lost 7,690.

Three refinements of 0.2.0's ETags keep programs of 027f131 working. `stale[:] = current`, extending the emptied `stale` with `current`, and
`stale.update(current.items())` remove the ETag, which leaves the check by key. Taking the source's ETag instead was tried first. It made
`queue = get(key); queue += stale` conflict exactly when the queue was empty.

## Where the read set travels

| Option | Result |
|---|---|
| After the packed heap | Reasoned. Links compare images at equal offsets, and each new segment would shift it, so every link would have the whole set. |
| In the heap | Reasoned. It would count against the state limit of programs that fit today, cost a code per word, and could not be passed to another program. |
| **A log, with each stop's part before its segment** | A link has the stop's own bytes. When the segments are replaced, the log comes first, and so keeps its offsets. |

A stop decodes only its own partition. Scans were first kept in layers of disjoint ranges, which made overlapping ranges cubic; [B600](../bugs/B600-read-set-cubic-gas.md) has
the structure that replaced them. Any valid covering entry is not enough: a record can return to the content
of an older read, so entries have sequence numbers.

The log is a value without references to the heap or a shard. Concatenating two logs gives the second one's `get` of a key precedence. The
merge at the join of [children](children.md) also renumbers the scans, and applies their writes to the parent's digests.

## Cost

A stop of `reconcile.py` at a new partition appends 46 bytes. Instructions are those of the whole VM benchmark under Valgrind, and times are the
best per stop in each of two or three alternating runs on a loaded machine. A node spends about 108 µs on such a stop, of which the VM has a quarter.

| Variant | Instructions | 16 records | 256 records |
|---|---|---|---|
| 027f131, every stop at one partition | 9.17 G | 8.6 to 9.1 µs | 49 to 52 µs |
| Digests with XXH3 of `twox-hash` | 14.73 G | 17.3 to 18.1 µs | 103 to 108 µs |
| Digests with rapidhash, and a repeated scan replaced in place | 9.99 G | 10.2 to 10.5 µs | 42 to 44 µs |
| 027f131, each stop at a new partition, as in the main job | 9.23 G | not timed | not timed |
| The final code on that route | 8.90 G | not timed | not timed |

XXH3 was the wrong guess: its path for 129 to 240 bytes was not inlined. The deleted bookkeeping of rereads pays for the rest.
Whole clusters were not timed.

The set grows with the distinct reads, as for any rule that catches scalars. With 48 bytes of padding per stop, a walk of 10,000 partitions
raised the log from 336 to 5,389 bytes per hop, and the network from 3,575 to 21,110.

In return, a program with `put` carries as much as one with `update`. The logged bytes of the cases of B360, B386 and B435 fell from 372,403,
727,970 and 567,537 to 8,768, 9,901 and 275,410.

## Upgrade

An image before format version 3 is converted when it resumes: its indirect origins are removed, and its read set is empty. They could not
become entries, because they have one hash of partition and key. The three natives that old modules call do nothing.
