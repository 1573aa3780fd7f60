# The deterministic simulator

## Problem

The promises must hold under interleavings that real processes reach once in thousands of runs and never twice. The core has no
clock, socket, file or thread, so `crates/meshvm-sim` runs it in virtual time from a seed.
[CONTRIBUTING.md](../../CONTRIBUTING.md#the-simulator) has the commands.

## Decisions

| Question | Option | Outcome |
|---|---|---|
| Oracle | Invariants on the nodes' internal state | Not built. It would share the core's assumptions and change with every refactoring. |
| | Only what clients sent and received | Chosen. Every writing stop takes a ticket and records itself under it, so the export gives the order of the stops, also for failed and deleted programs. Each program then runs again on a reference store in that order; results, gas, intermediate reads and final records must be equal. |
| Clients | Hand-written state machines | Not built. Futures polled by the event loop read like the real client, and a client crash is a dropped future. |
| Liveness | Finish within 90 s of the healing | Wrong: a 6 KB memory budget with 400 ms checkpoints needed 145 s, committing throughout. |
| | No commit for 30 s | Too weak alone: a program could starve for an hour while anything else committed. |
| | Both, where seconds with a checkpoint do not count towards the 90 s | Chosen for budgets below 16 MiB, which no node accepts, with a limit of 900 s in all. With others, every second counts. |
| Healing | End every fault, then require completion | Not enough: 12,000 seeds passed while three bugs stalled the cluster for as long as one node stayed faulty. |
| | Also keep one node faulty until the clients finish | Chosen for a quarter of the seeds. |
| Planted bugs | Switches in the core | Not built: they would ship. A script edits a scratch copy, and checks that the failing seed passes unedited. An early version lacked that control and credited an unrelated failure to a planted bug. |

## Results

All on 8 threads of a 32-core machine that other work had overloaded.

| Commit | Seeds | Failed | Simulated | Wall time |
|---|---|---|---|---|
| `255d012`, plain programs | 200,000 to 299,999 | 0 | 356 h | 769 s, 62 ms per seed and thread |
| `6c445bb`, with atomic programs | 400,000 to 469,999 | 1 | 259 h | 803 s |
| `a794792` | 500,000 to 509,999 | 0 | 37 h | 139 s |
| `a794792`, `--beyond-promise` | 600,000 to 602,999; 1,186 stalled | 0 | 33 h | 100 s on 6 threads |
| `6871b9e`, with membership changes | 1,000,000 to 1,099,999 | 2 | 397 h | 943 s on 14 threads |
| `b3a264f`, with exports and faults that follow a move | 2,000,000 to 2,099,999 | 2 | 432 h | 1,146 s on 10 threads |
| `b3a264f`, `--beyond-promise` | 3,000,000 to 3,007,999; 3,490 stalled and were recovered | 1 | 65 h | 534 s on 3 threads |
| `f098299` | 5,000,000 to 5,049,999 | 0 | 216 h | 634 s on 10 threads |
| `f85032b` | 7,000,000 to 7,099,999 | 0 | 432 h | 701 s on 24 threads |
| `275e6fb`, with early vote requests | 0 to 99,999 | 0 | 434 h | 473 s on 26 threads |
| `b1f9a5e` | 0 to 99,999 | 2 | 460 h | 826 s on 28 threads |
| `b1f9a5e`, `--undo` | 0 to 9,999 | 0 | 49 h | 211 s on 10 threads |
| `b1f9a5e`, `--beyond-promise` | 0 to 9,999 | 0 | 89 h | 246 s on 10 threads |
| `b1f9a5e`, `--unrestricted` | 0 to 9,999; 32 had a rollback without evidence | 1 | 87 h | 251 s on 10 threads |
| `a2842d0` | 0 to 99,999 | the same 2 | 460 h | 664 s on 30 threads |
| `a2842d0`, `--undo` | 0 to 9,999 | 0 | 49 h | 86 s on 30 threads |

Seeds 41937 and 93715 still fail. They pair a memory budget of 5 and 9 KB with checkpoints of up to 0.5 s and a retained log of a few bytes, so
replicas copy snapshots for minutes. Both pass if the two timeouts of 30 s are 120 s; the timeouts were left as they are. The unrestricted
failure was a recovery that never started (lost-shards.md); with its fix, `--beyond-promise` and `--unrestricted` had no failure.
All 134 planted bugs are caught at `a2842d0`.

The two failures at `6871b9e` were stalls after two overlapping faults, which the simulator had counted as one (lost-shards.md).
The two at `b3a264f` were exports that broke real-time order (consistent-export.md), and the one beyond the promise was a recovery
from an outdated map (lost-shards.md).

The failure of seed 469573 is the serializability checker's: the VM cuts an exception's message at 4,096 bytes, and the checker parses
that message.

What the 100,000 seeds reached:

| Event | Count | Seeds |
|---|---|---|
| Stops committed | 21,284,922 | 95,598 |
| Of those, fetched | 925,764 | 31,508 |
| Crashes | 581,046 | 84,208 |
| Disks wiped, rolled back, or cut at a corrupt record | 92,356 | about 22,000 each |
| Node stops after a read error | 55,552 | 22,414 |
| Transfers revived | 1,224,081 | 68,083 |
| Ghosts evicted | 4,917,569 | 34,697 |
| States rebuilt from the chain | 2,872,730 | 70,407 |
| Checkpoints | 8,516,654 | 70,915 |
| Snapshots installed | 209,422 | 43,924 |
| Zombie log entries, stops and offers fenced | 118,788, 52,932 and 10,757 | 21,966, 14,812 and 4,831 |

## Bugs found in the core

| # | Found by | Bug | Fix |
|---|---|---|---|
| 1 | 2 of 20,000 seeds | A new replica was reported as a follower before its first vote was durable. A power loss then left it blank, so one disk loss in a cluster that looked healthy stalled the shard for ever. | It is recovering until the vote is synced. |
| 2 | 4 of 1,000 seeds beyond the promise | A shard whose three disks were wiped looked new. It started empty, without its deduplication state, and **ran retried launches again**. | A node starts new shards only if none of its other shards shows a lost quorum. |
| 3 | 1 of 1,500 | A node kept serving a cached snapshot older than its own log, after it had installed a newer one. The receiver copied it for ever. | Such uploads are dropped. |
| 4 | 2 of 1,000 | A node that could send but not receive kept routes pointing at it, because its heartbeats counted as answers. | Only transfer messages count. |
| 5 | 4 of 8,000 | The same node's pre-votes postponed the campaigns of both healthy replicas for ever. | A replica defers once per epoch. |
| 6 | 5 of about 26,000 | A leader with a stalled disk resigns when followers commit without it. With full memtables it proposed nothing, so it never did. | It proposes an empty entry each second. |
| 7 | A counter, in 3 of 100,000 passing seeds | A delayed link from one shard was taken for another shard's link with the same log index. The state hash caught it and the rebuild was repeated. | Requests name the shard, and the counter now fails a seed. |
| 8 | 10 of 8,957 with atomic programs | With the token and lock pools full, plain stops that waited for a lock took the only free slot in turn, and the holder's token was never admitted. | Tokens of programs that may hold locks or claims are always kept. |
| 9 | 1 of 675 beyond the promise | Only a joined node without replicas had the latest map. No other node knew it, so none asked it, and `cluster recover` waited for ever. | Such a node sends its map with each poll. |
| 10 | The check for leaked keys, in 3 of 1,500 beyond the promise | A recovery dropped only the locks that a checkpoint or an election had indexed. A later leader could load the others. | It indexes them first. |
| 11 | 1 of 30,000 | Like 6: the only stop of a leader waited for a page from its stalled disk, so it proposed nothing and never resigned. | It also proposes the empty entry while anything on its node waits for a load. Resigning after a slow load by itself was not built: a saturated disk would cause elections. So a disk whose reads hang while its syncs finish is not detected. |
| 12 | 1 of 3,000 beyond the promise | A recovery lost the map with a plan that an intact shard had followed. That shard ignored the earlier plan of the recovered map, so its move never ended. | The planner raises the plan's version above the one that the shard reports. |

Only bug 2 gave a wrong answer. The first failures of all were the simulator's own: its log discarded the record that contained the
discard position.

## Planted bugs

`BUGS` in `crates/meshvm-sim/check_planted_bugs.py` is the only list. A bug that needs an order of messages which no seed reaches
names the unit test that must catch it.

The first 69 were all caught in 13 minutes on 4 threads, on the code of `dbc557a`. Most failed within 100 seeds. The latest were
`rejoin-ignores-later-configurations` at seed 2,211, `cut-omits-late-adds` at 1,909 and `cut-read-before-decisions-arrive` at 647.
Delegates, workers, audits, backups and undo raised the count to 113.

Those of the first 69 that were missed at first, within 1,500 seeds unless noted:

| Bug | Why | Added |
|---|---|---|
| `map-not-logged` | A node gets the map again from its peers, almost always in time. | A node must not start with an older map than it has synced. |
| `cut-opened-in-the-past` | The client now refuses such a cut too. Only a delayed request reaches the shard's check. | Some exporters pause past their timeout, and their `Open` arrives again. |
| `cut-ignores-imports` | The checker skipped the imported record. | An export has the imports before it, and none after its cut. |
| `input-wait-ends-without-a-new-offer` | Few seeds left inputs at home, and none lost all replicas of a home meanwhile. | Every fifth seed does both. |
| `recovery-accepts-old-transfers` (674 seeds) | The recovery reached all shards within milliseconds. | Each step reaches each shard up to 2 s late. |

The bugs of founding and purge, and `input-cache-never-swept`, came with what catches them: delayed and racing requests of
`cluster init`, early purges, and checks that no key of a job and no cached input remains.

A later run missed 4 of 126. None of their rules is redundant, and a test in `src/lockstep_tests` now fails without each:

| Bug | Why | Test |
|---|---|---|
| `purge-precedes-decision` | Only 2 of 16,000 seeds had shown it, and every change to the core gives a seed another run. | Drops the decisions until the job is purged at its home. |
| `cache-request-lacks-cut-clock`, `cache-response-lacks-cut-clock` | Probably because an exporter starts its cut on all shards at once, and transfers carry the clock too. | Starts the cut on one shard, while only a cache connects it to the other. Without either rule, the export has a write but lacks an import that precedes it. |
| `overridden-shard-commits-records-ahead` | Its test imported without opening an import and ignored the response, so it had no records. | Checks each response. |

In the next run, `gateway-takes-a-response-of-its-last-process` needed 5,200 seeds, and `input-wait-ends-without-a-new-offer` was still uncaught when
the run was ended after 38 core-minutes: a node with a replica of the home answers its own request. Both
now name tests too.

`no-epoch-check` lets followers take a deposed leader's entries. The receiver's check of an offer's epoch has no planted bug: a zombie
offers only committed transfers, so deduplication alone keeps them safe, and the check only ends the zombie sooner.

## Limits

- A disk loss is within the promise only once every other node has recovered from its last start. A node that has just started cannot
  tell that its own disk is current, so a loss in that window is a second failure and may stall the shard.
- `--beyond-promise` wipes any disks, but rolls none back. `--unrestricted` does, and about 2% of its seeds fail, because not every
  rollback can be detected (lost-shards.md).
- The real log, store and transport are replaced, and clusters have 3 to 7 nodes.

## Clients in scenarios without faults

A simulated client asks a random replica 30% of the time, to reach zombies, and sleeps after each refusal. The test of alternating
contention requires that 150 runs each end within 1.6 s. They take 1.35 s on average, and in one, such streaks at the launch and at
the result added 0.28 s. A scenario without faults has no zombie, so its clients now ask the known leader. The test's limits are unchanged.

## Rollbacks during a rejoin

| `--unrestricted` seed | Cause | Fix |
|---|---|---|
| 2, 329 | A peer reported a position of an epoch that all disks then lost. The replica followed a leader of an earlier epoch, and never reached that floor. | A rejoin adopts the floor's epoch, which forces an election. |
| 1204 | A disk with lost entries returned while its shard had no leader, so nobody compared the logs. It then acknowledged entries that it did not have. | A follower compares each append with its applied entries, and repeats its rejoin. The event hashes of 2,125 default seeds are unchanged. |
| 3382 | The check was wrong. All three voters lost a launch, and only a learner had it, unapplied. That also follows a power loss of the leader, so it is no evidence. | Only a learner's applied entries count against a rollback. |
