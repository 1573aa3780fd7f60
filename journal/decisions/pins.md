# Pins: a restart beside a dead node

**State: built**, in `meshvm-core/src/raft/pins.rs`. The model is `meshvm-model/src/pins/`, and `tests/pins.rs` has a schedule for each rule.
A [review](#review) has changed rules 1, 8 and 9. A [second one](#second-review) has changed rules 2 and 3, defined hosts, and added rule 10.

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

All state is per shard. Two processes of one node are on the same *host* if they [share a lock](#hosts), so that they cannot run at the same time.
Every message below names its sender's process and host, and counts only if that process is admitted (`raft/processes.rs`).

1. **A pinned process** sends Raft messages only to its holder, and ignores all others, including those that were delayed. The one exception: as the leader, it replicates to a node that is
   a learner in its latest configuration, and takes the responses to those entries, **but no vote request and no entry**. It still answers rejoin queries, subject to rule 8.
2. **Pinning.** A process that has rejoined, and whose log has reached its floor, may pin itself to B at any time, if (a) it is not pinned, or is pinned to a process of B on the same host, and (b) A and B alone are a
   quorum in its committed configuration and in every later one in its log. It first applies rule 1, then syncs a record with a new random id and B's node and host behind all its earlier writes, increments its
   sequence number, and sends `Pin {id, sequence, B's process}`. The sequence number is in memory, and starts at 0.
3. **Accepting.** B keeps one slot per peer, **in memory only**: a version (owner's process, sequence), and the id, if it has a pin. It accepts `Pin` if that names B's own
   process, B has rejoined and reached its floor, and the version is higher than the slot's. B may drop the id at any time. It keeps the version for as long as its process id lasts, and drops all ids when it starts another rejoin.
4. **Moves.** B drops the id as soon as A and B alone are no quorum in its committed configuration or in a later one in its log. It checks that at the acceptance, and before it acknowledges or sends a configuration.
5. **Answering.** A rejoin query carries the id of the last pin record on the disk. B's answer has `has_pin` if its slot has that id, and the sender's host is the owner's.
   If the sender is a later process than the owner and the slot has an id, B sets the version to (sender, 0), and drops the id unless `has_pin` holds.
6. **Rejoining.** An answer with `has_pin` ends the rejoin at once. The process takes the epoch, floor, mark, committed configuration and process table from that answer and from its own disk, as today, and raises no mark.
   **It starts pinned** to the answering process, with sequence number 0. It must never use such an answer as an ordinary one. An uncertain disk qualifies like any other that has the record.
7. **Releasing.** A sends `Release {sequence}` to B's node. Any process of B answers, also a rejoining one or one without a replica. If (sender, sequence) is at least its slot's version, it first stores that and drops the id.
   A is free when it has an acknowledgement that names its process and its current sequence number, and that comes from the holder's **host**.
8. **No new host for the holder.** While the disk's last pin record is open, no process on that disk, **not even a rejoining one**, answers a rejoin query from the holder's node on another host,
   or counts an answer from there. A process closes the record with another one when rule 7 has freed it, or when it has finished an ordinary rejoin.
9. **Two lost disks.** Rule 8 fails if the owner's disk has lost the record while the holder is replaced. Those are two lost disks, which already need the operator unless one has gone back silently.
   With `accept-disks` or `recover`, the operator then also states that no member's node runs on any machine but the one that took part in that rejoin, and that none has served since.
10. **The operator** may close a pin record, by its id, after stating that the process which may hold that pin has ended.

These are policy, and any choice is safe: pin when both have heard nothing from the third voter for 2 s, so that one cut link pins nobody; pin again when B's offer shows that it lacks the pin, as after its restart; release when the third
voter is heard again, or when a move has replaced it. A pinned leader sends nothing to a promoted joiner, but A and B commit both configurations of that move alone.

## What still stalls

- The restart itself, a restart of both survivors, and one before the pin exists. After A's restart, B's pin is gone until B has renewed it.
- A disk without the last pin record, and a start on another host.
- **New:** the holder dies, or moves to another host, before the release. A and C could go on today. They need `accept-disks`, which frees A by rule 10.

## Refuted versions

An earlier model had no moves, marks, delayed Raft messages or reused generations. It refuted three versions, all with a replaced machine, and passed a fourth. This one refutes that fourth version:

| Rule that it lacked | Counterexample |
|---|---|
| 2b and 4. It said only "release before a move". | C and the joiner remove B, which gets only the joint configuration, and keeps A's pin. A restarts, and rejoins without B, which is no member. It commits with C, and restarts from the copy with the pin record. B's answer suffices, and A's commit is gone. A never saw the move begin, so it could not have released. |
| 9 | B's machine is replaced, but keeps running and keeps A's pin. A restarts on a disk from before the pin, and answers the new B during its own rejoin. The new B and C are marked, pass the audit and commit. A's newer disk is put back, and A forms a second quorum with the old B. |

Rule 9 at first sent every new host during overlapping restarts to the operator, and its mark named the machines to switch off. My first version of that let the operator switch off either machine. If the old one stays and is not restarted, it still has the pin, although A has rejoined through the new one. An ordinary rollback of A then loses a vote.
My second named the earlier process. But the old machine can restart through its pin, and so be the later process without the marked replicas knowing it.

I also tried to drop two conditions of that version. One went: a release needs the holder's host, and no longer a holder that has rejoined. The other stays. Without "B has rejoined" in rule 3, A pins itself to a replacement of B that C does not know yet,
rejoins from an older disk through the old B, makes promises, and later uses that pin. That took three restarts.

Each of the 29 variants of `PinDefect` removes one condition, and has a schedule that violates a property only with it. Searches found 19 of the first 22. I wrote those for rules 2b, 4 and 9, because their searches take minutes;
they lie within the bounds below. Two conditions have no variant: the order of the steps in rule 2, which are one step in the model, and that a delayed query of the owner itself drops nothing, which only keeps the pin usable.

**A loss that exists without pins.** A machine is replaced but keeps running, and the disks of both peers then go back to before the replacement. They rejoin with the old machine and mark the shard. If the audit confirms it,
each machine can form a quorum with one peer. The model counts that as a rollback that the audit must detect, like a lost commit.

## Properties and bounds

No unmarked leader lacks or contradicts a commit, no two unmarked replicas can elect a leader in a used epoch, and no epoch has two leaders. The first two also check the next election that any pair could hold.
A mark is confirmed only if nothing was lost, so the search shows that every loss is marked. Each restart finds its disk intact, empty, as at the beginning, or as at the node's first or last pin record.
The search skips states from which no rejoin can use a pin; that made it 4 to 25 times smaller.

| Elections | Entries | Pins | Releases | Restarts | Delayed messages | Further faults | States |
|---|---|---|---|---|---|---|---|
| 1 | 1 | 1 | 1 | 1 | 1 | none | 60,068 |
| 1 | 1 | 1 | 1 | 2 | 0 | disks that are put back, uncertain disks | 140,899 |
| 0 | 1 | 2 | 1 | 2 | 0 | disks that are put back | 185,344 |
| 0 | 1 | 1 | 1 | 2 | 1 | none | 272,671 |
| 0 | 1 | 2 | 1 | 2 | 1 | none | 6,215,174 |
| 0 | 1 | 1 | 1 | 3 | 0 | overlaps, disks that are put back | 967,150 |
| 0 | 1 | 1 | 1 | 3 | 0 | reused generations | 228,517 |
| 0 | 1 | 1 | 0 | 2 | 1 | a replacement | 781,285 |
| 1 | 1 | 1 | 1 | 2 | 0 | a replacement, overlaps, disks that are put back | 679,562 |
| 0 | 1 | 1 | 0 | 3 | 0 | a replacement, reused generations | 1,781,582 |
| 1 | 0 | 1 | 0 | 3 | 0 | a replacement, overlaps, disks that are put back | 5,535,665 |
| 0 | 1 | 1 | 0 | 3 | 0 | a replacement, overlaps, disks that are put back | 5,410,104 |
| 0 | 0 | 1 | 1 | 1 | 1 | a move | 483,167 |
| 1 | 1 | 1 | 1 | 1 | 0 | a move | 1,347,363 |
| 0 | 1 | 1 | 1 | 2 | 0 | a move | 13,541,620 |
| 2 | 0 | 1 | 0 | 1 | 0 | a move | 595,555 |
| 1 | 1 | 1 | 1 | 2 | 0 | a replacement, overlaps, disks that are put back, a silent single loss | 893,914 |
| 0 | 1 | 1 | 0 | 3 | 0 | the same | 7,848,404 |

CI runs five smaller searches. One with a move, a replacement, overlaps and two restarts had not ended after 12 minutes on two threads.

Each search also requires the states that it is meant to cover, such as a rejoin through a pin with a disk that lacks a commit, in a joint configuration, beside a replacement, or after a takeover.

**Purpose.** With C dead, every sequence of four restarts of either survivor, with any disk that has the pin record, ends with a commit after each restart. The two also replace C, with a restart before each of
the two configurations. With two restarts and a delayed message, every reachable state can finish its rejoin.

## Review

**Verdict: pins can be built, with the rules as they now stand, once the three open points below are settled.** The model's rejoin, marks and process table agree with `raft/rejoin.rs`, `mark.rs` and `processes.rs`.
Where they differ, the product refuses more. The reduction is sound if the protocol without pins is safe, which the other models check. The model has no watermarks, and needs none: they only stall more.

**The model violated rule 1.** It let a pinned leader take any Raft message from a learner. With two elections, the learner has the joint configuration of a deposed leader, asks the pinned leader for
its vote, and gets it. The holder knows nothing of that vote, so a rollback to the pin record reuses the epoch (`PinnedLeaderVotesForLearner`). No search had two elections. A filter by peer alone has this defect.

**The audit's oracle assumed too much.** It confirmed only a shard that had lost nothing, so it would hide a loss that pins add to a *single* lost disk, for which the real audit has no duty to find evidence.
With `SingleLossIsSilent`, the audit confirms every mark and no operator stops a machine, until two disks lack data at the same time.

**The new stall of rule 9 is not needed.** It stalled every replacement during a power cut, also in a cluster that never had a pin, and needed a table of hosts. Its counterexample with one lost disk has an owner whose
disk still has the pin record, so rule 8 can read the holder from that record. My first version only refused queries. A walk refuted it: the owner finishes its own rejoin through the new host, and closes the record (`AnswerFromAnotherHostCounts`).
One case gets worse than with the stall: the owner's disk silently loses the record while the holder is replaced, the old machine keeps running, and the later disk is then put back. That begins with a silent rollback of two disks.

**The table of hosts was not enough either.** With four restarts, all three disks are empty, no disk lists the old holder's host, and its pin outlasts the operator's confirmation. So the operator's statement covers every other machine.
The model keeps the table only to stop fewer machines, and a blank disk now lists every host.

**Searches.** All rows above ran through the ignored tests with these rules. Only the largest ran before that last change, which needs overlaps to have an effect. `tests/pin_walks.rs` adds 100,000 random walks for each of four combinations,
with up to six restarts, three pins, three elections and two delayed messages. They include a move with a replacement and with overlaps, and all pass. That is weak evidence for moves: the walks found the defects of rules 8 and 9
once per 400 to 2,800 walks, but neither `HolderKeepsPinWithoutQuorum` in 6,000 nor `RejoiningHolderAcceptsPin` in 8,000.

**Open points, from reading,** which the [second review](#second-review) has settled:

1. **The product has no host id that meets the definition above.** `HostId::conflicts_with` takes two hosts for the same if either has no identifier, `--exclusive-volumes` turns the comparison off, and there is no volume id.
   Today one clone with the original's id is safe. With pins it loses a commit, by the schedules of `PinIsUsableFromAnotherHost` and `ReleaseByAnotherHost`. So rules 2, 5, 7 and 8 need a positive match, and a node without an id must not pin.
   An id in a file is cloned with the volume. What remains, a clone with all identifiers of a running host, is a new contract.
2. **`accept-disks --without-node` and `recover` free the owner while the holder may only be cut off.** The owner then commits with the third node, and one rollback to the pin record loses that (`ReleaseNeedsNoAcknowledgement`).
   The operator must state that the absent node's process has ended. An override must also drop the ids that its replica holds, and close its own record.
3. **Rule 1 must cover every `GroupMessage`** other than rejoin messages, and snapshots. The model has only votes and appends.

## Second review

The corrections of rules 1, 8 and 9 hold against a second reading. Rule 9 needs no code: a new host has an empty or a copied disk, and the owner's old disk is the second lost one.

**The model hid a lost commit.** Its leader knew of a committed configuration at once, but the product's rejoin answers report it only once it is applied. So A can help to commit the joint configuration that removes B, lose
that entry, rejoin with only a floor, and pin itself to B, because neither log has the entry. C and the joiner finish the move. A later rejoins without B, commits with C, and is rolled back to the pin record, which B honors.
The same works if B has lost the entry. It takes a move and three restarts, which no search had. I found it by asking why a rejoin without B may close the record. Now neither side takes part while its log is behind
its floor (`UnappliedConfiguration`, `PinBehindFloor`, `HolderBehindFloor`).

**A pin record must not be in the manifest.** A checkpoint logs the unapplied entries again, behind its manifest. If that end of the log is lost, the record would remain without the promises before it. So the checkpoint logs the record again too, after those entries.

### Hosts

A wrong match loses a commit (`CloneHasSameLock`). A wrong mismatch of the holder stalls the shard until the operator acts, even when all three nodes are up. So the id must outlast both a reboot and a new disk.

| Option | Outcome |
|---|---|
| `HostId` with a positive match | Two containers on one machine match while both run, and a pod with exclusive volumes does not match itself. |
| The kernel's boot id | A reboot of the holder needs the operator. |
| A token in the data directory | An empty or restored disk of the holder needs the operator, where the shard used to heal itself. |
| Two locks, of which either must be equal | Chosen. Each id names a lock that the process holds, so a match is a proof and no guess. |

The machine lock is an abstract socket name, identified by the boot id and the network namespace. The directory lock is the lock file's inode and creation time, with the host's identifiers, the boot id if it has none, or nothing with exclusive volumes.
A process that cannot take both has no part in pins. The relation is not transitive: a volume may move while its first host starts on another disk, and both processes then match their predecessor. `MovingVolumes` has that, and passes.
What remains is a block-level clone with the host id of its running original, which the manual states.

### The operator

No rule can free the owner safely while the holder may be running: the holder's answer suffices for an old disk, and nothing reaches a holder that is cut off (`OperatorFreesBesideRunningHolder`). A lease would rest on clocks.
So rule 10 is a statement, and two checks catch the mistakes that can be seen: the command fails if the holder answers it, and the owner ignores the request while it hears the holder.
An override does not close its record, as the first review proposed, because its holder may be running. It stays pinned until the ordinary release, and drops the ids that it holds. `recover` uses rule 10 only for holders that run on another host.

### Where the product differs

- A pin names the nonce of the holder's replica instead of its process. A replica that is deleted and created again then needs no old slot.
- An answer that has the pin and shows a divergence pins the process, which then asks all members. A process that repeats its rejoin names no pin.
- A pinned process sends a keepalive in place of a forbidden heartbeat, takes no snapshot chunk from the third node, and does not count that node when it decides whether to resign.

### Results

| Check | Result |
|---|---|
| 18 nodes, one dead, another restarts 5 s later | All shards serve 3.5 s after the restart, of which the test sleeps 2 s. It was over 100 s. One run on a loaded machine. |
| 18 nodes, a zone dead, another node restarts | The longest gap between results is 0.4 s, and all 9.4 million writes are correct. One run. |
| Forced releases with a replacement, overlaps, an election and two restarts | 4,578,061 states |
| Forced releases with a delayed message and two restarts | 951,921 states |
| Moving volumes with two pins and two restarts | 12,091,468 states. With three restarts the search had not ended after 5 minutes. |
| Simulator | A third of the seeds restart the peers of a silent node with intact, old, damaged and empty disks. 141 replicas rejoined through a pin in 44 of the first 200 seeds. |
| 18 planted bugs | Each fails its lockstep test. Two passed at first: a successor that started unpinned had pinned itself again before the check, and the holder's own pin hid the lock check of rule 5. |

The first walks with the new features failed twice, both through errors of the model. A forced release removed the new machine, whose process id a second replacement then reused. And `UnappliedConfiguration` also hid a commit that a
node had learned from an answer, so a promoted joiner took itself for a learner while three disks were lost in turn. That schedule used no pin. The product had that loss ([B766](../bugs/B766-floor-of-a-learner.md)).

The larger searches of the first table were not repeated with the new conditions, which only disable steps.

## Review of the code

A comparison of the code with rules 1 to 10 found no lost commit, and one way around a check of rule 10 ([B767](../bugs/B767-rejoin-without-a-heard-holder.md)). It covered queued messages, learners, snapshots, salvage,
checkpoints, takeovers, overrides and the deletion of replicas. Lockstep tests now have a learner's vote, a pin without a quorum, a rejoining holder, the process table, two absent voters and the release by `recover`.
None has a learner's entries or the guard of snapshot chunks.

**Pins weaken two earlier guarantees.** A shard stalls if its holder fails before the release, where the other two used to go on. And one clone with the locks of its running original loses a write if the other survivor
is later rolled back to its pin record; without pins that disk would have needed the third node's answer. A lockstep test shows that loss, and that the clone alone does not cause it in the same schedule.

## What the model omits

- Larger combinations, which only the walks reach. In particular no exhaustive search has a move together with a replacement, overlaps or three restarts, and none has two delayed messages.
- A second move, a cancelled one, a change of the leaving voter, the addition of the learner and its shorter rejoin, and the deletion of a replica. Deleting one must drop its pin record and the ids that it holds.
- Snapshots, unsynced writes other than a lost last one, the first entry of a leader, and reads. A read needs a quorum of the latest epoch, which the second property covers.
- The stalls for two blank or old disks and for a diverged one, and the jump of epochs at a mark, which only stop more. A process that repeats its rejoin after a divergence must stay pinned.
- The rejoin without a node that `accept-disks` permits, recoveries, and two replaced machines, for which [no fix exists](../bugs/B025-replaced-machine-returns.md#two-cloned-nodes-no-fix-exists).
