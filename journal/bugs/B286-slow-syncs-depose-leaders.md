# B286: With slow syncs on all nodes, every leader resigns and none is elected

Found by the independent test of the fixes of replication, as a regression of [B38](B038-recovery-drops-stops.md) and [B164](B164-corrupt-log-is-cut.md).
At 1.1 s per `fdatasync` on three nodes, a job of 40 programs failed after 139 s, 11 resignations and 451 campaigns.

## Cause

- B164 made one sync of the log two calls of `fdatasync`, so it reached the 2 s after which a leader resigns.
- That rule applied only when the followers had committed without the leader. B38 added the wait for a commit record, which says nothing about them.
- An election takes up to four syncs in a row. Its timeouts ignored their duration, so each campaign voided the votes of the last.

## Fix

- A leader resigns only if followers that acknowledge in half the time of its sync form a quorum without it.
- A replica grants no pre-vote while it syncs an epoch or a vote. Afterwards it waits for three of its own syncs before it campaigns. It takes the
  shorter of its last two, because one sync that hung for a minute would otherwise delay the election by three.
- A vote that arrives late doubles the candidate's timeout, also beyond the limit of the backoff. That covers a fast candidate with a slow voter.

Counting the first `fdatasync` as progress was rejected: the outage would only begin at 2 s instead of 1 s.

## Tests

`leaders_stay_while_all_logs_are_equally_slow` and `election_finishes_whichever_logs_are_slow` fail without the fix. On real nodes, one run each:

| `fdatasync` | Before | After |
|---|---|---|
| 1.1 s | fails | 55 s, no campaign |
| 2.2 s | fails | 132 s, no campaign |
| 0.6 s, and one node pauses for 1.5 s | 84 s, 208 campaigns | 52 s, 11 campaigns |

## Cost

If the followers last needed over 1 s, a leader whose log hangs resigns after twice their time, not after 2 s. A split vote costs three more syncs.
