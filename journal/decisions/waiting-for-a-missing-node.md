# Shards wait for a missing node

## Problem

[Audits beside a stalled shard](stalled-witnesses.md) let shards serve 5 s after a power cut from which one node had not returned. If that node had the only evidence of a rollback, a call ran
twice ([B993](../bugs/B993-shards-serve-without-several-nodes.md)), and a later job could hide the loss for good ([B1130](../bugs/B1130-later-job-hides-the-loss-of-shard-0.md)).
The promises allow a stall after several failures, but no duplicate. The wrong guess was that a documented exception is an acceptable price for availability. Two reviews had already added six rules to narrow it.

## Options

| Option | Verdict |
|---|---|
| Shard 0 creates no job and no map while it defers, or logs its last job | Rejected. It fixes only B1130. The call of B993 still runs twice. |
| The mechanism behind an option that is off by default | Rejected. `accept-disks --without-node` already states the same, once and for a named node. The missing node's own shards need that command in any case. |
| **Delete the mechanism** | Chosen. The audit is again the one that `ConfirmationModel` covers. |

## What remains of it

Logs and checkpoints of cluster version 4 can have a list of deferred comparisons, and a leader of that version can log one during a rolling upgrade.

| Option | Verdict |
|---|---|
| Ignore the list | Rejected. The shard would exchange transfers with a shard that it was never compared with, under numbers that it may have used before. |
| Go on serving until the listed shards have leaders | Rejected. It keeps the blocked outbox and the polling, and the duplicates. |
| **Mark the shard again before a leader begins to serve** | Chosen. The ordinary audit is the comparison. It uses the logged sequence numbers, and its confirmation logs an empty list. |

A node also supersedes no watermark while one of its shards has such a list. The messages keep their fields: a round ignores `stall`, and does not count a leader with `is_provisional` as consistent.
A job or map that version 4 has created while it deferred still hides an earlier lost one, because nothing has recorded the earlier value.

## Cost

After a power cut from which a node with replicas does not return, no shard serves until it returns or the operator runs one command. The removed design served 61 of 73 shards after 5 s in its run on 18 nodes.
A cluster that is upgraded while it serves beside a missing node stalls in the same way.
