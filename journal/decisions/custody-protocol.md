# The hop: one replicated commit per stop

## Problem

A node can crash, pause or be cut off while a state moves, and the program must continue exactly once. The starting
sketch was custody transfer with a ghost at the sender, a timeout that revives the ghost, and an epoch per program.

## Options

These were decided by argument and by the model (`model.md`), not by timing.

| Option | Outcome |
|---|---|
| Ghost, timeout and an epoch per program | Rejected. A zombie and its revival can read different data and hop to different shards, so no node ever sees both epochs. It also makes one decision per program after each pause. |
| A coordinator that records each hop | Rejected. It adds a second commit and two messages to every hop, and still needs the writes to be atomic with the record. |
| **One command at the data shard: consume, write, name the successor** | Chosen. A timeout can only resend the same transfer to the same shard, which deduplicates it. |

## Choices within it

- **Deduplication** is a set of ranges per source shard, not a high-water mark. A mark needs in-order delivery, and then
  one stop on a hot partition would block the rest of its channel.
- **The leader decides, replicas record.** Launch deduplication, import order and catalog changes are decided against the
  leader's uncommitted tail and logged as plain writes. Answers, refusals too, wait for that entry. This gave quorum-confirmed
  reads without Raft's ReadIndex, at the price of one small log entry per read.
- **Ghosts are dropped, not spilled.** The first plan was a spill file for ghosts beyond the budget. But a new leader has no
  ghosts either and must rebuild from the chain, so dropping needs no second mechanism.
- **The chain is walked, not fetched in parallel.** A parallel fetch needs the list of the chain's shards in every token and
  record, about 14 entries on average in the main job. A link names only its predecessor, so a rebuild takes one round trip
  per link, at most 48, and no disk sync.
- **The input is not part of the image.** A checkpoint link therefore never logs it again, and the core never copies or hashes
  it during a hop.
- **Receivers pull.** Standing credits would reserve memory for every possible sender. A full receiver keeps the token and
  asks for the state later. A state that was not requested is judged against the queued bytes only, not the requested bytes:
  otherwise requests that time out before their states arrive could keep the inbox "full" for ever.
