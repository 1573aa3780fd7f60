# Shards that have lost two disks

## Problem

A commit is on two disks. When two are lost, the third may lack a suffix of the log. That suffix may have consumed
transfers, sent transfers whose programs went on elsewhere, accepted launches and numbered jobs. A shard that simply goes
on runs all of those again. Before this work it stalled for good if the disks were empty, and went on silently if they
were old copies.

## The override

Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| Which programs end? | Only those that touched the shard. Nothing lists them: a program whose custody was in the lost suffix is in no outbox, and looks like any running one. | All unfinished programs. Those that avoid the shard finish while it is stalled. |
| How are they reported? | A result with a new status. The home may have lost a result that a client has seen, so this would be a second one, and it cannot name launches that it has lost. | No result. The job counts them, and a client that waits for one gets an error. |
| How are old tokens recognized? | A new field in every token. | The incarnation is the high bits of job numbers, serials and sequence numbers. A cluster that was never recovered pays nothing. |
| How do the other replicas follow? | An entry appended to the survivor's log. A disk that turns up later has applied other entries at those indexes, and Raft would not notice. | The survivor's state becomes a snapshot at epoch and index 2^44 times the incarnation. |
| The survivor's unapplied entries | All: a deposed leader's stop or decision may contradict the committed one. None: a restart forgets that the last entry, perhaps an import, was committed. | Up to the first one with a stop, result or decision. |
| Locks | Dropped at once. An attempt that is committed at one intact shard would be dropped at another. | Two steps: abandon programs everywhere, deliver all decisions, then drop the locks. |
| Lost job ids | Storing the id at every home. It does not help when the homes are lost too. | The data shards' highest job number shows a loss, which then needs `--forget-jobs`. |

The simulator runs the command's own procedure whenever a seed stalls after several disk losses, and crashes nodes during
it. Then it retries every launch, runs a new job against the replay, deletes all jobs and checks for leaks.

| Failure on the way | Cause | Fix |
|---|---|---|
| 6 of 500 seeds never recovered | The survivor was a joiner, which the empty nodes did not know to ask. | A heartbeat from a later incarnation is answered with a rejoin query. |
| 1 of 3,000 | A voter had no replica, because the map that added it was lost. | Any three nodes with a replica become the voters. |
| 1 of 1,500 | Three floors excluded every candidate, although only one was beyond all logs. | The command checks whether any replica could win an election. |
| 1 of 8,000 dropped a joined node | All founding nodes were wiped and knew only the first map. | The command is refused if a node has heard from an id that the map lacks. |
| 1 of 2,000 never recovered | Only a learner had the awaited entry, and counted as a candidate. | Only voters count. |

## Old copies

Two checks were added. Each replica remembers an index that all voters have had, so a disk without it counts as lost. And
after two replicas have restarted together, the leader compares its sequence numbers with those of other shards.

`meshvm-sim --unrestricted --count 1000` rolls back and wipes any disks at any time:

| Checks | Failed seeds |
|---|---|
| None | 45 |
| The replicated index | 44 |
| Both | 24, of which 3 show a stop that ran twice |

The replicated index gains almost nothing here, because the simulator's copies are only seconds old, and the third
replica seldom both lags and knows better. It stays because it is certain, not best effort, for the case that operators
produce: yesterday's images on two nodes. A scripted test has that case.

A scratch build then found the first entry at which each of the 24 seeds contradicted a commit, and printed what every node knew
at that moment, or at its next start.

| Evidence | Seeds | Now |
|---|---|---|
| A node had a later map than the metadata shard. | 3 | The audit compares map versions. |
| The third replica had a floor beyond the new log. In the seed that was traced to the end, it had heard of those entries during its own rejoin, and answered the others with its disk alone. | 5 | An answer includes what its sender has heard. |
| A copy with the lost entries, or with another history, was put back later. | 2 | Unchanged. |
| None on any node. These look like a power cut. One ran a stop twice, after all three nodes of its cluster had lost entries. | 14 | Unchanged. |

In none had another shard a sequence number that would have shown the loss, so asking more nodes would not have helped. The two changes
and the fix of bug 9 of [the simulator](simulator.md) took 2,000 seeds from 44 failures to 34. Each has a scripted test that fails without it.

Of 3,000 further seeds on the earlier code, 57 failed, and 7 of those ran a stop twice or gave a second result. In one of the 7, a node
that was down had such a sequence number. The other 6 had none against some shard that had lost entries. So "never duplicated" cannot
hold for two old copies, and the guarantees say so.

The first version of the index stalled 4 of 2,000 seeds with a single disk loss: a voter that was leaving lacked the
index, and counted as the second loss. Only members of every possible configuration count now.

Asking all shards, and waiting for all of them, would detect more. It would also make a restart of 4,000 nodes send 64
million messages, and let any stalled shard stall all others. So a leader asked 32 nodes and waited 1 s. That ran
programs twice, and was [replaced](unconfirmed-shards.md).

## Two stalls that stay

Seeds 1024711 and 1090527 of an earlier run stalled during a move. In both, the simulator had not counted the restart of
a new voter as a failure, because the map did not list that voter yet. Each has a scripted test now.

- A new voter restarted, and heard of an entry that only the leader had. The leader then lost its log. The restarted
  replica cannot know that its own disk is current, so the entry may have been committed on those two. Going on would
  risk a duplicate. `cluster status` used to say that an election was in progress; it now names the override, which works.
- A new voter restarted, and an old one died before it had answered. Two answers of three would do for four voters, but
  the dead one may have committed the next configuration with the restarted one alone. Naming the leaving voter in the
  promotion fixes that, and is still unsafe: an answering leader can append the removal afterwards, while the silent one
  wins a later epoch with a vote that the restarted one has forgotten. Starting the dead node, also empty, ends the stall.

The simulator still injects the first case, and requires that the override resolves a stall. It begins a lasting outage
only once new voters have recovered too.

## The test with a directory that is put back

It stalled in 1 of 160 runs under load. It had waited for the text `cluster accept-disks`, which a replica that rejoins also reports. So the
directory came back before four shards had a leader, those elected it and lost nothing, and the test waited for their loss. It now waits for
the state that only an elected leader reports.

## A leader that cannot report a loss

In unrestricted seed 3382, six disk faults during a move lost the entries that had changed a shard's voters. A replica with those entries refused
to follow, so the new leader lacked a quorum, and could not commit its report of the loss. `cluster recover` waited for that report. It now also
restarts an unconfirmed shard without a working leader if a replica holds lost entries.

## An unconfirmed shard is no witness

An independent check put old copies on three of four nodes after a drain, so that only the fourth node's map proved the loss. The data shard
waited for the metadata shard, and `cluster recover` counted such a shard as intact. It did not ask for `--forget-jobs`, and repeated commands ran
1,503 programs again. Now only a confirmed data shard shows that no job is lost. The price is a needless question when the disks were current.

In 2 of the 19 runs with such copies, the cluster served after a rollback without evidence, and a node then exited at every start, on a result without a launch
record. That stays: ignoring the entry would hide the same violation when a bug causes it. In the one run that was tried, the recovery succeeded, at its
second attempt, once that node was empty.
