# Two syncs per hop instead of four

## The problem

A hop waited for 5.6 syncs in a row, where release 0.2.0 waited for 1.5. Two fixes had each doubled the count. [B38](../bugs/B038-recovery-drops-stops.md)
made the leader sync a commit record after the entry, and [B164](../bugs/B164-corrupt-log-is-cut.md) made each group commit sync the file `wal/synced` after the log.
The other 1.6 were waits behind a sync in progress. The count is the slope of a lone program's time per hop between syncs of 5 ms and of 15 ms, on six nodes.

## The options

A prototype had both changes behind switches. These are its median times in ms for a lone program of 20 hops on three nodes, with the data on tmpfs and a delay added to each `fdatasync`:

| Option | No delay | 1.5 ms | 5 ms | Serial syncs per program | Verdict |
|---|---|---|---|---|---|
| Unchanged | 36, 23, 25 | 247, 245, 236 | 665, 635 | 125 | |
| 1a: release an entry that both followers have marked, without the commit record | 33, 25, 23 | 147, 140, 153 | 399, 388 | 74 | Rejected |
| 1b: the marker in the segment's header, under the same sync | 28, 22, 23 | 137, 120, 134 | 329, 322 | 60 | Built |
| Both | 33, 34, 23 | 98, 87, 93 | 178, 200 | 31 | Rejected with 1a |

With 1a, the disk that may lag is the leader's. `recovery_keeps_a_write_whose_result_left_from_another_node` then fails, and that test is right: a recovery from the
leader's disk would drop a write whose result a client has. 1b with 1a's release rule would also miss damage to the last group commit on all three disks.

| Also rejected | Reason |
|---|---|
| Every torn tail counts as a lost disk | A power cut then needs the operator. |
| A header without `intended_end` | B164 returns: damage to the last group commit looks like an intact log. |
| The commit index in the offer, instead of a record | Reads and results leave no such record, and on three nodes the receiver has the same disks. |
| The uncertain verdict as a log record | The start that cuts the tail replaces the header before that record is durable. In the header, the cut and the verdict share a sync. |
| An invalid header counts as damage | A power cut that tears that sector on two disks would need `cluster recover`. It counts as uncertain, and `wal/synced` bounds the doubt. |
| The idle sync beside the next group commit | Linux reports a write error to one `fdatasync` only, which could be the idle one. |

## The rules

`meshvm-model/src/log_tail.rs` has one entry, two group commits per disk, a power cut at any moment, and any damage or empty disks. It has 19,202 states. No released entry is lost without the
operator, even if the last group commit is damaged on all three disks. Each of these changes fails:

| Change | Failure |
|---|---|
| No `intended_end`, or a verdict that the next start forgets | A disk without a synced entry counts as intact, and the shard serves without a released entry. |
| Uncertain counts as blank | A power cut without damage needs the operator. |
| An uncertain disk serves beside a blank one | The leader's disk is the blank one, and the entry is lost. |
| `--without-node` accepts an uncertain disk | The leader is the missing node, and the entry is lost. |
| Release without the commit record | Three uncertain disks lose the entry, and the leader's intact disk cannot salvage it. |

So imports, launches, catalog writes and configurations now wait for the commit record too. They took two syncs before, and still do. Reads, acknowledgements and link collections need none, and take one.

A copied or old disk is treated like a blank one here, because it may lack the entry as well. The verdict is per node, and ends with the record that supersedes the node's
[watermarks](watermarks.md). A watermark names only synced positions, so a torn group commit raises no alarm. If a watermark does cover the missing
part, the disk has lost a synced record, and counts as old. Before, it would have counted as empty.

## Measurements

Debug builds (opt-level 1) on a machine at a load of 50 to 60, before and after alternately.

| | Before | After |
|---|---|---|
| Serial syncs per hop | 5.99, 5.44, 5.39, 6.12 | 2.58, 2.56, 2.48, 2.77 |
| ms per hop with syncs of 5 ms | 25.4, 29.1, 28.1, 28.2 | 12.2, 14.2, 13.3, 14.8 |
| `bench lone --nodes 3` on tmpfs, median ms | 32, 31, 22 | 41, 22, 22 |
| The same with syncs of 1.5 ms | 250, 206, 196 | 151, 125, 100 |
| The same on ext4 on a loop device | 104, 75, 74 | 55, 75, 47 |
| Writes with data per stop on that device | 12.2, 11.8, 11.8 | 11.5, 11.6, 11.5 |
| Cache flushes per stop | 10.7, 10.3, 10.2 | 5.5, 5.6, 5.6 |

The header is a second dirty page, and does cost a write operation: a group commit has about two writes and one flush, where it had two writes and two flushes. So a disk that is capped at 3,000 IOPS, and
does not count flushes, still allows about 1,500 group commits per second. The gain there is in latency only. The idle sync adds one write per pause of 100 ms.

## The remaining waits

The 1.6 syncs of waiting became about 0.6, mostly because a sync in progress is half as long. The rest is behind syncs that no hop needs. Each source was switched off by itself, in one run each,
and runs of the same build differ by 0.3:

| Without | Serial syncs per hop | ms per hop at 5 ms |
|---|---|---|
| Nothing | 2.58 | 12.6 |
| Entries with only acknowledgements, after 200 ms | 2.48 | 11.8 |
| The records of `replicated_index` and of watermarks, once per second | 2.46 | 12.8 |
| The idle sync | 2.73 | 11.8 |
| All three | 2.24 | 11.8 |

None was removed. They occur at a fixed rate, so their share falls with the time of a sync: all three together are 6% of a hop at 5 ms. Delaying them weakens the evidence of a rollback, or repeats more
offers after a failover.

## On a quiet machine

Release builds on an idle 32-core VM with its own disk, this change against the commit before it, three alternating runs. No answer was wrong.

| | Before | After |
|---|---|---|
| `bench lone`, median of a program of 20 hops (ms) | 46.2, 45.8, 43.4 | 35.0, 32.5, 33.1 |
| `bench main`, wall time (s) | 5.39, 5.67, 5.61 | 5.65, 5.14, 5.31 |
| `bench main`, CPU per stop (µs) | 111, 116, 114 | 123, 113, 117 |

The gain of `main` is within its spread.
