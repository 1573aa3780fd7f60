# Pins: a restart beside a dead node

**State: modelled, not built.** The model is `meshvm-model/src/pins/`, and `tests/pins.rs` has a schedule for each rule.

## Problem

A restarted replica needs the answers of both peers, because a disk cannot show that it is current. So while node C is dead, a restart of A or B stalls their
shard until an operator acts: for over 100 s in the test, which then ended.

| Option | Outcome |
|---|---|
| Five voters in three zones | A restart beside one dead node resumes, but not beside a dead zone. That needs six. |
| A marker of a clean shutdown | An old copy has it too. |
| A marker that is left with both peers | Loses a commit (`NewHolderWithoutRelease`). |
| Remove C, add it as a learner, and promote it again | An earlier model passed, without replaced machines. It takes three changes of the configuration, and a proof that the remaining peer is current. |
| Pins | Chosen. They change no configuration, and cost a healthy shard nothing. |

A promises to exchange Raft messages only with B, its *holder*. B promises the same to A, with a separate pin.

**Invariant: while a holder has a pin, each promise of the owner's node is either before the pin record on its disk, or known to the holder.**

## Rules

All state is per shard. *Host* is the host id, or the volume's id with exclusive volumes: two processes of one node never run with the same one at the same time.
Every message below names its sender's process and host, and counts only if that process is admitted (`raft/processes.rs`).

1. **A pinned process** sends Raft messages only to its holder, and ignores all others, including those that were delayed. The one exception: as the leader, it replicates to a node that is
   a learner in its latest configuration, and takes its responses. It still answers rejoin queries, subject to rule 8.
2. **Pinning.** A process that has rejoined may pin itself to B at any time, if (a) it is not pinned, or is pinned to a process of B on the same host, and (b) A and B alone are a
   quorum in its committed configuration and in every later one in its log. It first applies rule 1, then syncs a record with a new random id behind all its earlier writes, increments its
   sequence number, and sends `Pin {id, sequence, B's process}`. The sequence number is in memory, and starts at 0.
3. **Accepting.** B keeps one slot per peer, **in memory only**: a version (owner's process, sequence), and the id, if it has a pin. It accepts `Pin` if that names B's own
   process, B has rejoined, and the version is higher than the slot's. B may drop the id at any time. It keeps the version for as long as its process id lasts, and drops all ids when it starts another rejoin.
4. **Moves.** B drops the id as soon as A and B alone are no quorum in its committed configuration or in a later one in its log. It checks that at the acceptance, and before it acknowledges or sends a configuration.
5. **Answering.** A rejoin query carries the id of the last pin record on the disk. B's answer has `has_pin` if its slot has that id, and the sender's host is the owner's.
   If the sender is a later process than the owner and the slot has an id, B sets the version to (sender, 0), and drops the id unless `has_pin` holds.
6. **Rejoining.** An answer with `has_pin` ends the rejoin at once. The process takes the epoch, floor, mark, committed configuration and process table from that answer and from its own disk, as today, and raises no mark.
   **It starts pinned** to the answering process, with sequence number 0. It must never use such an answer as an ordinary one. An uncertain disk qualifies like any other that has the record.
7. **Releasing.** A sends `Release {sequence}` to B's node. Any process of B answers, also a rejoining one or one without a replica. If (sender, sequence) is at least its slot's version, it first stores that and drops the id.
   A is free when it has an acknowledgement that names its process and its current sequence number, and that comes from the holder's **host**.
8. **No new host for the holder.** A pinned process does not answer a rejoin query from the holder's node on another host.
9. **A new host during overlapping restarts needs the operator.** Each replica logs, for every member and itself, the host from which it last took part: that of its last Raft message, or of its answer or query in a rejoin that the replica has completed.
   Answers carry this table. If a rejoin overlaps another, and its own disk or any answer lists another host for one of the rejoining processes, it raises the mark as for two copies, and the mark names that node and that other host. `accept-disks`
   then confirms it. With that the operator states that the node's process on **each named host** has ended, and has not served since the mark was raised.

These are policy, and any choice is safe: pin when the third voter has been silent for some seconds; pin again when B's heartbeat shows that it lacks the pin, as after its restart; release when the third
voter is heard again, or when a move has replaced it. A pinned leader sends nothing to a promoted joiner, but A and B commit both configurations of that move alone.

## What still stalls

- The restart itself, a restart of both survivors, and one before the pin exists. After A's restart, B's pin is gone until B has renewed it.
- A disk without the last pin record, and a start on another host.
- **New:** the holder dies, or moves to another host, before the release. A and C could go on today. They need `accept-disks --without-node`, which must also free A.
- **New, from rule 9:** a machine is replaced by another host during a power cut. Today its shards serve if a witness is intact.

## Refuted versions

An earlier model had no moves, marks, delayed Raft messages or reused generations. It refuted three versions, all with a replaced machine, and passed a fourth. This one refutes that fourth version:

| Rule that it lacked | Counterexample |
|---|---|
| 2b and 4. It said only "release before a move". | C and the joiner remove B, which gets only the joint configuration, and keeps A's pin. A restarts, and rejoins without B, which is no member. It commits with C, and restarts from the copy with the pin record. B's answer suffices, and A's commit is gone. A never saw the move begin, so it could not have released. |
| 9 | B's machine is replaced, but keeps running and keeps A's pin. A restarts on a disk from before the pin, and answers the new B during its own rejoin. The new B and C are marked, pass the audit and commit. A's newer disk is put back, and A forms a second quorum with the old B. |

My first rule 9 let the operator switch off either machine. If the old one stays and is not restarted, it still has the pin, although A has rejoined through the new one. An ordinary rollback of A then loses a vote.
My second named the earlier process. But the old machine can restart through its pin, and so be the later process without the marked replicas knowing it.

I also tried to drop two conditions of that version. One went: a release needs the holder's host, and no longer a holder that has rejoined. The other stays. Without "B has rejoined" in rule 3, A pins itself to a replacement of B that C does not know yet,
rejoins from an older disk through the old B, makes promises, and later uses that pin. That took three restarts.

Each of the 22 variants of `PinDefect` removes one condition, and has a schedule that violates a property only with it. Searches found 19 of them. I wrote those for rules 2b, 4 and 9, because their searches take minutes;
they lie within the bounds below. Two conditions have no variant: the order of the steps in rule 2, which are one step in the model, and that a delayed query of the owner itself drops nothing, which only keeps the pin usable.

**A loss that exists without pins.** A machine is replaced but keeps running, and the disks of both peers then go back to before the replacement. They rejoin with the old machine and mark the shard. If the audit confirms it,
each machine can form a quorum with one peer. The model counts that as a rollback that the audit must detect, like a lost commit.

## Properties and bounds

No unmarked leader lacks or contradicts a commit, no two unmarked replicas can elect a leader in a used epoch, and no epoch has two leaders. The first two also check the next election that any pair could hold.
A mark is confirmed only if nothing was lost, so the search shows that every loss is marked. Each restart finds its disk intact, empty, as at the beginning, or as at the node's first or last pin record.
The search skips states from which no rejoin can use a pin; that made it 4 to 25 times smaller.

| Elections | Entries | Pins | Releases | Restarts | Delayed messages | Further faults | States |
|---|---|---|---|---|---|---|---|
| 1 | 1 | 1 | 1 | 1 | 1 | none | 59,331 |
| 1 | 1 | 1 | 1 | 2 | 0 | disks that are put back, uncertain disks | 131,829 |
| 0 | 1 | 2 | 1 | 2 | 0 | disks that are put back | 177,744 |
| 0 | 1 | 1 | 1 | 2 | 1 | none | 263,600 |
| 0 | 1 | 2 | 1 | 2 | 1 | none | 5,892,464 |
| 0 | 1 | 1 | 1 | 3 | 0 | overlaps, disks that are put back | 791,992 |
| 0 | 1 | 1 | 1 | 3 | 0 | reused generations | 221,995 |
| 0 | 1 | 1 | 0 | 2 | 1 | a replacement | 781,107 |
| 1 | 1 | 1 | 1 | 2 | 0 | a replacement, overlaps, disks that are put back | 786,955 |
| 0 | 1 | 1 | 0 | 3 | 0 | a replacement, reused generations | 1,781,582 |
| 1 | 0 | 1 | 0 | 3 | 0 | a replacement, overlaps, disks that are put back | 8,409,872 |
| 0 | 1 | 1 | 0 | 3 | 0 | a replacement, overlaps, disks that are put back | 10,246,138 |
| 0 | 0 | 1 | 1 | 1 | 1 | a move | 477,741 |
| 1 | 1 | 1 | 1 | 1 | 0 | a move | 1,347,363 |
| 0 | 1 | 1 | 1 | 2 | 0 | a move | 13,418,410 |

CI runs five smaller searches. One with a move, a replacement, overlaps and two restarts had not ended after 12 minutes on two threads.

Each search also requires the states that it is meant to cover, such as a rejoin through a pin with a disk that lacks a commit, in a joint configuration, beside a replacement, or after a takeover.

**Purpose.** With C dead, every sequence of four restarts of either survivor, with any disk that has the pin record, ends with a commit after each restart. The two also replace C, with a restart before each of
the two configurations. With two restarts and a delayed message, every reachable state can finish its rejoin.

## What the model omits

- Larger combinations: the table has all that ran. In particular no search has a move together with a replacement, overlaps or three restarts, and none has two delayed messages.
- A second move, a cancelled one, a change of the leaving voter, the addition of the learner and its shorter rejoin, and the deletion of a replica. Deleting one must drop its pin record and the ids that it holds.
- Snapshots, unsynced writes other than a lost last one, the first entry of a leader, and reads. A read needs a quorum of the latest epoch, which the second property covers.
- The stalls for two blank or old disks and for a diverged one, and the jump of epochs at a mark, which only stop more. A process that repeats its rejoin after a divergence must stay pinned.
- `accept-disks --without-node`, recoveries, and two replaced machines, for which [no fix exists](../bugs/B025-replaced-machine-returns.md#two-cloned-nodes-no-fix-exists).
