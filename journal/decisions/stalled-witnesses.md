# An audit beside a stalled shard

**This design was removed**, because it could run a program twice: see [Shards wait for a missing node](waiting-for-a-missing-node.md). Commit 66d9ce06 has the files that are named here.

The model is `meshvm-model/src/stalled_witness.rs`, and the code `meshvm-core/src/recovery/stall.rs`. A [review](#review) added rules 8 to 10, and the search for [a simpler design](#what-was-built) changed how rules 2 and 6 to 8 are met. A [review of the code](#review-of-the-code) added rules 11 to 13.

## Problem

After a power cut every shard is [marked](unconfirmed-shards.md), and its audit waits for the leader of every shard. If 17 of 18 nodes return, the 12 shards of the
missing node have no leader, so none of the 73 shards serves. The 61 that have all their disks should.

The first design let two replicas of a stalled shard answer from their whole logs, if neither disk is blank, old, copied or uncertain, and never as the intact
witness. The model refuted it three times. Rules 3, 4, 6 and 7 come from that.

## Rules

X is the audited shard, and W a shard whose leader has not answered the round. Everything else in `recovery/audit.rs` stays.

1. **Evidence.** A replica of W reports the consumed and acknowledged sequence numbers of its applied ledger and of every later entry in its log, committed or not. By invariant 1, each
   follows a commit in X. A contradiction from any disk counts, whatever its condition.
2. **Which answers count for W.** Only those of disks that are not blank, not known to be old and not a copy. An uncertain log counts.
3. **How many.** Take the latest committed configuration that these answers name, and every later one in their logs. All voters of these configurations
   but at most one must have answered. That is two of three, and three of four in a joint configuration.
4. **Barrier.** Each such replica runs step 1 of the audit for W, with its whole log in place of the ledger, and reports whether it has heard every other shard without a contradiction.
   At least one of the counted answers must say so. A contradiction here is not logged and is no regression: that replica may merely lag.
5. **W is never the intact witness** until its leader has answered.
6. **Deferred comparison.** X's confirmation is a log entry that lists each such W, with X's next sequence number for W. From then on X serves, but it sends W no offer and no
   acknowledgement, and takes none from it. Programs for W wait in the outbox. Every leader of X repeats the audit request to the listed shards. When W's leader has
   answered, with a second voter of its epoch as today, X compares its answer with the **logged** sequence number and with its consumed ranges, which cannot have changed. It then logs either that W is off the list, or a regression.
7. **Fence.** That later request carries X's epoch and fences earlier ones, like the first. The fence of the first request is only in the memory of the nodes that answered it.

Rules 8 to 10 are in the [review](#review).

## Contract

If a disk of W was rolled back in place together with those of X, the only evidence may be on the missing node. The running nodes are then in exactly the state of an ordinary
power cut, so no rule can both serve and wait. X serves its old state until W has a leader, and then stalls before any transfer passes between them. If only leaders answered, it would
not have served. The model reaches this state, and also the one in which the evidence is an uncommitted entry or a delayed offer.

Rule 2 first excluded uncertain logs. But a real power cut under load leaves those, and one on either disk of W would keep all shards waiting for the operator. If such a disk has really
damaged the evidence, only the missing node has it, which is the case above. So they count.

## Properties

1. X is not confirmed after a rollback if an intact shard has evidence against it, or against a rollback of all of W's disks; if W has committed evidence that some disk still has, and none of its disks is silently old or uncertain;
   or if X has a blank disk, W is the only other shard and any of its disks has committed evidence.
2. X exchanges no transfer with W while W has committed evidence against it, whenever W commits that.
3. A shard that has lost nothing is never contradicted.
4. With intact disks, X is confirmed without the missing node from every reachable state, and finishes the comparison once W resumes. If only leaders answer, the first of these has a stuck state.
5. X does not serve once a node with a watermark that its disks lack has answered, before or after its confirmation.
6. W does not serve with a transfer that X has lost.

## Refuted versions

| Version | Counterexample |
|---|---|
| Applied entries only (rule 1) | W consumes X's transfer on the missing node and on one other, which has not applied it. |
| A blank or old disk counts (rule 2) | The same commit, and that other disk has lost it. |
| One answer (rule 3) | The same commit, and the third replica answers. |
| Two voters of the map's configuration (rule 3; **first design**) | W moves from {0, 1, 2} to {0, 1, 3}, and commits on 0 and 3. Replicas 1 and 2 answer. |
| No barrier (rule 4; **first design**) | X and W are rolled back together. Only W's rollback has evidence, in an intact shard. X serves. |
| W is an intact witness (rule 5) | X has a blank and an old disk. W's evidence is on that old disk's node and on the missing one. |
| X's audit ends at its confirmation (rule 6; **first design**) | X loses a transfer. W resumes, and consumes the delayed offer, or commits it from the missing disk. X reuses the number, and W would drop that transfer as a duplicate. No disk of W is damaged. |
| The later comparison uses X's current ledger (rule 6) | X has reused the number for a program that waits in its outbox, which hides the loss. |
| Offers pass (rule 6) | Nothing is lost. W's leader was only paused, logs a new offer, and is elected again. That looks like the evidence of a lost transfer. |
| No later fence (rule 7) | W consumes the delayed offer after its leader's answer. |
| No second check of the watermarks, or X's nodes supersede theirs before it (rule 8) | Only the missing node has seen the lost position. |
| An answer counts without a verdict on its disk (rule 9) | A replaced machine answers for W without the commit. |
| X is consistent while it defers (rule 10) | W commits the delayed offer of a lost transfer, and serves. |

## What was built

| Option | Verdict |
|---|---|
| No deferred comparison. W's own audit already keeps it from serving. | Refuted. X has reused the sequence number by then. |
| X skips sequence numbers instead of holding its offers | Rejected. A gap counts as acknowledged in X's evidence, so the ledger would have to keep every gap. A new offer to a paused leader would also hide the lost one. |
| X stays marked while it serves | Rejected. `cluster recover` relies on an unconfirmed shard having served nothing since its mark. |
| A serving leader runs the deferred comparison | Rejected. It needs its own way to stall X for two old disks, for a contradiction of W, and for a missed recovery. |
| **X marks itself again when W has a leader** | Chosen. The ordinary audit then is the deferred comparison, the fence and the second check of the watermarks. X pauses for that audit. |
| W's replicas report a summary of their logs | Rejected. It would repeat the effect of every command. |
| **They apply their logs to a copy of the shard, and join their nodes' rounds** | Chosen. The code of a leader's comparison then gives rules 1, 4 and 9. |

The replicas wait 5 s before they answer, so that an ordinary start hears all nodes first. No promise depends on that time.

The metadata shard's last job and map version are compared with their current values, not with logged ones. A paused leader of W can log the launch of a new job, which would then be a false alarm, and only `cluster recover` ends that.
The number of a lost job is [not reused](job-identity.md#a-lost-jobs-number-b450) either way.

In one run of a development build with 18 nodes under two jobs, of which 17 returned, 61 of 73 shards served without an operator, where none had. `cluster accept-disks --without-node 18` brought back
the other 12 in 0.9 s, and all 25,000 writes were correct.

## Bounds

One transfer, in either direction between any two shards, and one power cut. X is rolled back to any earlier ledger or not, with or without a blank disk.

| Intact shard | Move of W | Damaged disks of W | States | In CI |
|---|---|---|---|---|
| no | none | 1 | 41,502 | yes |
| yes | none | 1 | 191,752 | yes |
| no | up to the joint configuration | 0 | 192,969 | yes |
| yes | none | 3 | 2,081,092 | no |
| no | whole | 0 | 2,113,548 | no |
| yes | up to the joint configuration | 1 | 18,495,804 | no |

The whole move with a damaged disk was not searched.

The first version of the model took copies of all disks and tracked the applied entries. It had 5.1 million states for the second row, and passed too.

## Review

**Verdict: rules 1 to 7 held for what the model had, but were not enough.** The model knew which disks were silently old when it chose an intact witness. It no longer does, which changes
no result. But it had no watermarks, knew each disk's condition at once, and has one transfer. Each of these hid a wrong answer. They came from reading, and the search now finds them without their rules.

| Schedule | Rule |
|---|---|
| X's third node is down. Its other two commit an import, and only node M hears their [watermarks](watermarks.md). Both go back in a power cut after which M is missing. X is confirmed. M returns, but rule 6 compares only ledgers, and an import is in none. X serves without it for good. | **8.** The deferred comparison repeats the check of the watermarks, and two old disks then stall X as in an audit. While X has a list, it counts as unconfirmed for `has_caught_up`, or its nodes would supersede M's evidence before M returns. |
| W's replica B was replaced, and the new B committed X's transfer with M. After the power cut the old machine starts instead. It has heard no peer yet, so it is not "known to be old", and answers with the third replica. Two answers lack the commit. | **9.** Rule 2 needs the verdict of `recovery/rollback_check.rs` on each counted replica, after the round has collected the watermarks, and from the process that answered. |
| X loses a transfer to W, which is an uncommitted entry on M. X is confirmed, repeats the stop, and this time the program hops to a third shard. M returns, W commits the entry, passes its own audit and runs the program too. No transfer has passed between X and W. | **10.** X does not report itself as consistent to W's audit while W is on its list. W's marked leader answers X, so they cannot wait for each other. |

Rule 10 needs W to be marked, as after a power cut. So a replica's answer may count under rule 2 only if it has restarted beside another replica of W, or W has its mark.

The section "Contract" is therefore incomplete. Until M returns, X may serve reads without confirmed writes of which only M has evidence. And if the lost transfer had already run beyond W, with evidence only on M, the program runs twice. Before this design, both waited for M.
No rule can avoid that and still serve without M. It widens the rollbacks that are silent, so the manual says so.

## Review of the code

**Verdict: the first build served in more cases than its purpose needs.** Any number of nodes could be missing if each shard had two replicas left, and a round did not ask the members that it did not need for a shard.
The simulator's check had been widened to match, and excused every silent node.

| Schedule | Rule |
|---|---|
| X moves to other nodes. The disks of its earlier voters go back to before the move, and the nodes that know of it are cut off. X serves its old state, and its new voters may be a quorum too ([B993](../bugs/B993-shards-serve-without-several-nodes.md)). | **11.** All stalled shards wait for the same node, and every other member has answered the round. That also holds for the round of a stalled replica. |
| X and Y go back together, and only W's leader contradicts Y. X hears that leader first. Y counts as consistent from its provisional audit, so X is confirmed for good ([B994](../bugs/B994-provisional-witness-ends-an-audit.md)). | **12.** A round that has heard every leader waits until the other shards have too. |
| Of four nodes, C is down, A and B commit and go back, and D is cut off when they restart. D has all the evidence. That is the simulator's paired rollback, and gave wrong answers in unrestricted seeds 80, 105, 247 and 286 even with rule 11. | **13.** An answering node that is no voter of X shares a shard with one. So four nodes wait as before. |

| Option | Verdict |
|---|---|
| One failure domain may be missing | Rejected. If shards span the domains, none has all its disks then. Otherwise that domain may have a quorum. |
| Members that the map calls dead need not answer | Rejected. The map may have gone back too. |
| Uncertain logs do not count | Rejected. It excludes only a further damaged disk beside all the faults below, and a power cut under load leaves such logs. |
| The metadata shard creates no job and no map while it defers | Not built. It would expose all late evidence, but no new job could run, and the missing node could not return at another address. |

What remains needs all of these. Before this design, the node of the last item had to be down or rolled back like the others, so the count of faulty nodes is the same, but that fault may now come later.

1. Two disks of X lose a synced commit without looking like copies, and the third lacks it.
2. No answering node has a transfer or a watermark from after that commit. Either the commit is from the last three seconds, or the nodes that would have one were down, cut off or rolled back too. By rule 13 there is at least one.
3. The one node that has such evidence is missing for 5 s after the restart.

Rules 11 and 13 only remove confirmations, and rule 12 only adds a wait. The model has one missing node and one audited shard, so it has none of the three.

## What the model omits

- Raft within W: a log is a set, and any replicas may have an uncommitted entry. With several transfers, rule 4 needs one replica that has all commits. Of two voters, the one with the later log does.
- The comparison of W's replicas in rule 4 is one step. It needs only step 1 of the other shards, so two stalled shards cannot wait for each other; the model has one stalled shard.
- A second power cut or a recovery while W is on the list. The list is replicated state, and a second confirmation keeps the lower sequence number, which a lockstep test checks.
- Programs that read W through caches or delegates, atomic programs, cuts, and the metadata shard. The simulator has those.
- How watermarks spread, which `WatermarkModel` covers. Here one node has one or not, and a replaced machine is exposed by an answering node.
- How a disk is recognized as old or uncertain, and the rejoin of X, which `RejoinModel` covers.
