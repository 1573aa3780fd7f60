# Restarts beside a dead node

## Problem

A starting replica waits for all its peers. With 1 node of 4 dead, one restart stalled every shard that the two shared. The
window lasted ten minutes, and only a process at the dead node's address ended the stall.

## Options

Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| Who ends the stall? | A timeout, or a marker that a graceful stop writes: an old copy has the marker too. | The operator, who names the dead node. The shard is then [marked](unconfirmed-shards.md), so other shards still check the disk. |
| Which option? | `accept-disks --force`: it would accept the mark before the audit has run. | `--without-node`. It also serves after a power cut with one node down, and keeps the audit. |
| What is an outage? | The nodes that have reached the timeout: the first would be marked dead before the others are reported. | Over 2 nodes and over a fifth, reported by any replica from half the timeout on. |
| How often is silence reported? | At every heartbeat: an outage lasts, and thousands of nodes would report to one. | 20 times per timeout. |
| Who succeeds a stopping leader? | The preferred replica after its dwell time. | At once, the live voter with the longest log that is not shedding itself. |

A node whose peers are all silent too is reported by nobody, so an outage of neighbours on the ring is undercounted. Its shards
are stalled anyway. `--without-node` has real-process tests and a chaos fault, but no model and no simulator fault.
