# Second reading of tests that were changed after they failed

The reader wrote none of these tests or changes. K36, K37 and K41 belong to the fixes of B38, B131 and B98, and were not read,
except for the two rows that name them.

## Restored or tightened

| Change | Outcome |
|---|---|
| K38: seconds with a checkpoint do not count toward the simulator's 90 s (1579724, f621f8c) | The old limit was wrong for a budget of 6 KB, but the exemption covered every scenario. It now covers only budgets below 16 MiB, which no node accepts. Three quarters of the seeds have such a budget. 500 seeds pass. |
| K42: 30 seeds instead of 3 (716fc45) | The first 3 seeds are checked by themselves again, beside the 30. Their ratios are 0.99 to 1.08, against the limit of 1.5. |
| The large-job test's limit of 0.5 s (see also K37) | No commit has the limit of 0.2 s. The test now has it, and passes. |
| `directory_that_is_put_back_proves_the_loss`: a second job (ec08cd6, K36) | The old test was right. [The fix of B38](bug-recovery-drops-stops.md) has restored its workload. |
| K5: the model excludes losses during `cluster init` | The old search was right. [The fix of B136](bug-founding-over-a-lost-commit.md) searches them again, with up to two faults and one epoch. The loss of all three disks stays excluded, rightly: the nodes then have the files and arguments of new ones. |

## Confirmed: the old test was wrong, and the new one is as strict

| Change | Reason |
|---|---|
| `directory_that_is_put_back_proves_the_loss`: the wait (9ea6a53) | The old wait also matched a rejoining replica, before any entry was lost. The commit only adds assertions. |
| K40: a learner's unapplied entries (995ee32) | A leader sends an entry before its own sync, so a power cut leaves the same disks, and must need no operator. Applied entries, and the search for evidence, still count. |
| K42: clients ask the known leader (c0d6426) | Only in scenarios without faults. With the old clients, one run takes 1.65 s against 1.6 s; they ask followers on purpose and then sleep, which says nothing about placement. |
| K44: a key function that changes the list being sorted | Python leaves the effect undefined. The manual lists the difference. |
| K45: up to 1,000 seeds (15835b7) | Every seed that ran still runs with every check. Only the coverage of a conflict may come from a later one. |
| K45: the lock holder visits every node (d540eac, 7c530ce) | The test checks the HTTP schema, and had assumed that priorities follow real time. Its assertions are the same. |
| K45: one home in the idle checkpoint test (6eb3394) | It subtracts the counts of separate runs, which must begin identically. Its limits are the same. |
| K45: half the pages in the memory monitor test (ad46f15) | The kernel's count is approximate. The required size rose from 32 to 64 MiB, and the release counts are the same. |
| K45: timing assumptions (3b74c24, 9811219) | Waits on state replace races, and no assertion is weaker. The rebuild test now requires a snapshot for every rebuilt replica. |
| K45: the first cluster map is not compared (3c3b971) | The simulator itself gives that map to every node. Every later version is compared. |

5bcc47c has had a test and a planted bug since dcd5260: `crash_during_the_checkpoint_of_an_override_keeps_the_previous_replica`.

## Less strict, and not restored

| Change | What is unchecked |
|---|---|
| K39: a disk loss is a single failure only once all other nodes have recovered | The two seeds did have two failures in one shard, so the old count was wrong. But the new rule is per cluster, and the promise is per shard. A loss during the restart of a node that shares no shard with it is checked for duplicates, and may stall. |
| K40: any violation is accepted after a rollback without evidence | No protocol can detect that rollback, so the test cannot require it. But the exemption covers the rest of the run, also on other shards. The classifier shares `find_contradiction` with the audit, so it misses what that misses. After a recovery, earlier jobs are checked only for duplicates and budgets. |
| K42: the variant with a large heap | Not reached. The remaining variants now allow no abandoned fetch, and 6 MiB per run. |
| K43: at most 2,000 programs in the isolation benchmark (9c542de) | It is a benchmark, and an open loop above capacity cannot end. At the limit, its latencies omit the delay of the launch. Why the measured job starved was not investigated. |
| K44: a non-ASCII format character in bytes | CPython 3.11 raises `OverflowError`, by a bug of its own. No test compares that exception class. |
