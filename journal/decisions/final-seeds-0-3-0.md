# The seeds and the model searches for 0.3.0

## The problem

The release should pass 100,000 seeds, and 10,000 should replay identically. With the production client a seed took 0.89 s of CPU time, so that is 25 CPU hours.
Other work kept the machine's 32 cores at a load of 60 to 190, and the runs below did not reach either number.

## The cost of a seed

The profile is flat. The core's `step` and `handle` have 41%, the client processes 12%, checkpoints and merges 9%, and the checks 1%. Outside `memmove` and the allocator, no function has 3% by itself.

| Option | Outcome |
|---|---|
| A binary heap for the events, hash tables for the calls, reference counts that are not atomic in the store, and a range deletion in place of a scan | Chosen. Those parts had about 10% of the profile. The gain was not measured by itself. |
| Profile-guided optimization, trained on 48 seeds | Used for the runs below. With the first row, 30 seeds took 18.0, 18.3 and 18.4 s of user time instead of 26.3, 26.8 and 27.3 s, with equal trace hashes. The two builds take about an hour of CPU time, so it pays from about 10,000 seeds, and CI does not use it. |
| The same profile for later commits | Many functions no longer match it. The same 30 seeds, whose schedules had changed, took 20.8 s. |
| Caching compilations, or omitting compression | Not tried. They have 2% each. |

To repeat the optimized build, build with `RUSTFLAGS=-Cprofile-generate=DIRECTORY`, run some seeds, merge the files with an `llvm-profdata` of rustc's LLVM version, and build with `-Cprofile-use=FILE`.

## Seeds

In all but the first row, 70% of the seeds ran in the default mode, and 6% in each of the other five.

| Commit | Seeds | Failed |
|---|---|---|
| `0d3c6722`, default mode | 960 | 0 |
| `0d3c6722` with the first option | 410 | 0 |
| `347d1e46` with the first option | 2,390 | 0 |
| `b3cf9fe5` | 9,340; one had a rollback without evidence | 9 |
| A later commit, with the fix of B1175 and the changed checks | 6,430; one had a rollback without evidence | 8 |

| Seeds | Cause | State |
|---|---|---|
| Two seeds of other runs | [B1175](../bugs/B1175-floor-of-a-learner-stalls-the-shard.md) | Fixed |
| 10316, 11867, 12899, 13060, 18824, 19175 | [Three defects of the simulator's checks](changed-tests.md#failures-of-the-final-seeds-that-were-the-simulators) | Changed, and the six seeds pass |
| 10922, `--unrestricted` | A shard keeps a block of program ids after a recovery whose first two attempts were interrupted. | It predates the fix of B710, and was not run with that. |
| 17413, 34911 and 34915, `--unrestricted` | [B1176](../bugs/B1176-old-map-founds-a-new-shard-again.md). The last two have the same violation for an early entry of a shard, and were not traced to the end. | Fixed. The seeds pass, but their schedules have changed since; a lockstep test has the case. |
| 31409, `--unrestricted` | A job's deletion is interrupted by rollbacks, and the catalog goes back to before the job's retry. After `cluster recover --forget-jobs`, the job reports a program as failed whose retry has written. The deletion had purged the origin of the retry. | Fixed: [B1255](../bugs/B1255-purged-origin-of-a-lost-retry.md) |
| 32410, `--unrestricted` | The check reports a lost entry, but the elected candidate has it. It was probably in a message when its last disk was rolled back. | Open, in the check |
| 19083 | Node 1 loses the end of its log, and node 3 is rolled back 0.3 s after node 1's start. The shards were unconfirmed before, and report two old disks, which is true. By reading, the simulated operator accepts nothing because node 1 had ended its rejoin, and so counted as recovered. | Open, in the simulated operator |
| 31007, `--undo` | [B1260](../bugs/B1260-old-disk-restarts-a-running-peer.md) | Open |
| 32974 | A killed `job retry` and its repeat overlap, and the repeat fails with "another retry has started meanwhile; repeat the command". The workload does not repeat it. | Fixed: [B1256](../bugs/B1256-repeated-retry-is-refused.md) |
| 50306, with the fix of B1176 | The last export waits for an automatic reshard, whose survey waits for node 4. That node has crashed for good, but was not declared dead within 30 s, so no plan begins. | Open; not traced further |
| 33614, `--late-requests` | The workload completes a restore on the shards of a map that an automatic reshard replaces meanwhile, so a new shard stays incomplete. | Open, in the workload |
| 34116, `--late-requests` | The lasting fault hits a node just as another pins itself to it, and the shard then waits, as [the guarantees](../../docs/guarantees.md#restarts-beside-a-dead-node) say. | Open, in the scenario |

## The release's code

On `929a6337`, 19,670 seeds from 100,000 on ran in the same mix of modes, and 15 failed. None showed a lost write or a wrong answer. All 15 are open.

| Seeds | Finding |
|---|---|
| 100135, 102081, 103736, 103879, 117553, 119273; 102201, `--replacements` | A check for stalls fails. In a scratch build with ten or more times the simulator's timeouts, all seven end and pass every check, so the product was slow. Why was traced only in part: 103879 has a memory budget of 5.5 KB, and in the first two, other operations probably postpone a reshard's switch. |
| 104606, 109603, 113119, 113602, 119622, `--late-requests` | In the first, `late_claims.rs` opens an import before a reshard's switch, and sends its batch to the new shard, which rightly refuses it. The others have the same message. |
| 104911, `--unrestricted` | The check reports a lost entry that the leader has, as in 32410. |
| 109346 | Four shards of a node still take part in a reshard at the end. Not traced. |
| 118893 | A node exits as superseded after quick restarts and jumps of the clocks, although no disk was lost. Not traced. |

## Planted bugs

`check_planted_bugs.py` needed one build per bug, which 455 bugs had made impractical. It now puts each edited function body behind a switch, so that all but 14 share one build.

Its first run found four bugs whose tests no longer failed, because later rules covered their schedules. Those tests were repaired, and 24 bugs that only seeds had checked got tests.
On the code before the last four fixes, it caught 468 of 472 with at most 300 seeds each. Seeds 785 and 401 then caught `call-returns-a-replaced-result-during-a-deletion` and `atomic-wound-answered-before-commit`.
The seeds missed `audit-ignores-contradictions`, with which a lockstep test fails, and `copy-part-applies-at-any-position`. The planted bugs of B1176 and B1255 ran on `929a6337`, and were caught.

## Replay

At `b3cf9fe5`, 5,560 seeds of all modes ran again in other processes, and 5,559 had the same trace hash or violation.
Seed 15214 with `--replacements` differs in every run: the client sends a sweep's `GetJobProgress` requests in a random order of shards. By reading, `forward_results` has one waiter per home on a `watch` channel, which wakes them in a random order. Users see no effect. It is not fixed, because another order of wakeups would change the schedules of the seeds just before the release.

## Bugs of the client, planted again

Random seeds from 0 on found [B371](../bugs/B371-trace-during-deletion.md) at seed 157, and [B324](../bugs/B324-call-during-deletion.md) at seed 316. Each seed passes without its bug.
The requests that still bypass the client are [those that it would not send](client-in-the-simulator.md#what-stays-a-substitute), so no substitute was deleted.

## Models

Fifteen of the 17 large searches passed, those of the model of pins with the rule of B1175. `protocol_is_safe_within_larger_bounds` ran out of the 12 GB of address space that it was given, after 32 minutes of CPU time and bounds with 34 and 71 million states, and `no_commit_is_lost_silently_within_larger_bounds` was not run.
A first version of that rule in the model also omitted the position for a removed voter, which the code does not do. The walks refuted it.
