# What the time of day may decide

## Problem

The manual says that no promise depends on a clock. With libfaketime, testers made the retention delete new jobs ([B1311](../bugs/B1311-clock-expires-new-jobs.md)), and an old directory stop the current
nodes ([B1312](../bugs/B1312-clock-selects-the-founding.md)). The rule now is that a date may be shown, may make an id unique and may prevent an action, but does not cause a loss by itself.

## All uses

| Use | Verdict |
|---|---|
| Job retention | It used dates, and now uses a replicated monotonic clock. |
| `job delete --older-than` | The user asks for dates. It used the client's clock alone, and now the earliest of that and those of the metadata shard's nodes. |
| Feed retention | It has a replicated monotonic clock. |
| The order of foundings | It stopped nodes, and now only prevents that files are set aside. |
| The order of recoveries (B155) | It needs a second piece of evidence now. |
| The epoch after a mark (B33) | **Open**, see below. |
| The generation of a process on an empty disk | It decides only which of two processes of one node exits. `ReplacementModel` has no clock. |
| Restore points | They are numbered, and their dates are only shown. |
| Tokens, operations, traces | Their dates are only shown. No token expires. |
| Start deadlines | The user gives a time, and the manual says that it is as exact as the clocks. An expired program has an explicit result. |
| The times of the provenance marker and the write stamp | A wrong clock can make a directory count as a copy. The position in the stamp needs no clock. |

## The age of a job

| Option | Verdict |
|---|---|
| The earliest or the median of the nodes' clocks | Rejected for the retention. All nodes may share a host or a time server, and a slow clock at the last result also makes a job old. |
| The sweeper's own monotonic clock, in memory | Rejected. A retention of 30 days would never pass in a cluster that is restarted weekly. |
| A date that may advance only as fast as the monotonic clock | Rejected. It lags for good after each downtime, and ignores the slow clock at the last result. |
| A clock on every home, like that of feeds | Rejected. Every idle shard would write all the time. |
| **A clock of the metadata shard, and its value when a sweep first saw the job's present counts** | Chosen. Each leader adds the time since its last addition. A late or repeated request, a change of the leader and a rollback can only make a job younger. |

`--older-than` cannot use it: the ages exist only while a retention is set, and would omit the time in which the cluster was stopped.

## The fence against a lost history's offers

An audit fences the offers of earlier epochs, and a marked shard skips to the epoch that equals the Unix time, because old disks cannot know which epochs they have lost. It fails if two disks go back without evidence,
an offer of the lost history is still on its way when the audit has ended, and that history had a later epoch than the clock now gives.

| Option | Verdict |
|---|---|
| Skip a fixed number of epochs as well | Rejected. A lost history that was marked has skipped as many, and the skip puts the epoch ahead of a correct clock, which breaks the case that works today. |
| Add the time to the epoch | Rejected. It does not order two histories from the same disks either, and exhausts the 44 bits of an incarnation after 10,000 marks. |
| Each token names the confirmation under which it was sent, and witnesses remember the last audit's | Not built. It needs a new field in every offer, and replicated state at every witness. |

`offer_of_a_lost_history_is_fenced_although_the_clock_has_gone_back` is expected to fail.
