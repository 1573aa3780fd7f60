# The cost of an idle node

## Problem

An idle node may use 0.5% of a core and 30 MiB. In the 10 s after a job it used 1.0 to 1.2% and 32 to 33 MB.

## Evidence

A profile of idle nodes is flat: the cost is per wake-up, about 100 µs on a busy VM. A new node woke 50 times per second: 10 for its timer, and
40 for its four neighbours' heartbeats. After a job it also asked 16 homes per second for their finished programs, and each sweep of
links cost a sync on three nodes.

After a job, 7 to 12 MB of the heap are live, mostly memtables, which the checkpoint after 30 s frees. About as much again is in partly used
pages. 11 to 13 MB of the RSS are the executable and its libraries, which all nodes of a host share.

## Changes

- **Every third heartbeat** (`idle.rs`), while no replica has applied a stop for a second and every follower is current. The message says so,
  and the receiver moves its contact time forward. The price: a leader that is paused or cut off while idle is suspected after up to 500 ms.
- **One request per leader** for all its homes, 3 per second, instead of one per home, 16 per second.
- **Sweeps of an idle shard** slow down from 0.5 s to 4 s.
- **Free pages are returned** once per idle second ([memory budget](memory-budget.md)).

An earlier checkpoint was not tried: it would write every link to the store just before its deletion.

`bench dense --nodes 100 --programs 12500`, single runs on a busy 32-core VM:

| | New: % of a core | After the job: % of a core | RSS, anonymous (MB) |
|---|---|---|---|
| Free pages returned | 0.55 | 1.53 | 34.4, 21.4 |
| All four | 0.49 | 0.80 | 32.1, 19.4 |

With 8 nodes, the heartbeats alone took the cost after a job from 0.88 to 1.06% down to 0.72 to 0.79%, and a new node used 0.33 to 0.40%.

The same command on a quiet VM at `ae68aaa`, three runs:

| | % of a core | RSS (MB) | Anonymous (MB) |
|---|---|---|---|
| New | 0.33, 0.27, 0.27 | 14.3 | 2.7 |
| The 10 s after the job | 0.50, 0.45, 0.46 | 33.2 to 33.3 | 20.3 to 20.4 |

The CPU target is met, narrowly. **The RSS after a job is 1.7 MiB above the target** of 30 MiB (31.5 MB). The jobs had 10, 3 and 3 elections.
