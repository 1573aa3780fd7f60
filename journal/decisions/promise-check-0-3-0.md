# The check of the promises for 0.3.0

**Problem.** `meshvm chaos` and the simulator were written with the code that they check, and most of their loads use few features at once. So a model that had not written the code listed
what the brief and the manual promise, wrote a load and a checker that share no code with the project, and checked what real clients sent and received while nodes failed.
The load and the checker are not part of the repository.

## The promises and their checks

The promises of 0.2.0 still hold, except that a restore now continues running programs. The second column names the manual's page.

| Promise | Page | Check |
|---|---|---|
| An acknowledged program is never lost. | guarantees | Most jobs are launched once and then only read. Every id has a result, also after the last fault. |
| Each write is applied once, and a stop's writes together. | guarantees | Each stop takes its partition's next ticket and logs its tag, and the route depends on the tickets. Chains have no gap, no tag occurs twice, and a program explains every tag. |
| There is one result, which equals that of an uninterrupted run. | guarantees | A replay gives status, value, hops and writes. All copies of a result are equal, on all interfaces. The gas of sweeps equals that of a dry run. |
| Stops and reads are linearizable, and atomic programs strictly serializable. | guarantees, atomic | One graph has the stops, reads, exports and feed snapshots, with an atomic program as one vertex. It has no cycle, and agrees with the clients' clocks. |
| Budgets hold, and no `finally` runs after exhaustion. | guarantees | Programs exceed their hops or loop for ever. |
| An aborted program leaves nothing, and shared `add`s count once. | atomic | Transfers, audits and one counter, in every cut. |
| Each child runs once, the parent continues once and sees their writes, and the counts cover the tree. | children | Trees of up to three levels with failing children are in the replay and the graph. |
| Each completed program is folded once, also after a retry. | combining | The combined line equals the replay's. |
| A sweep runs one program per partition, and a launch from a URL one per row, also if the client dies. | bulk | A sequential model of the swept records predicts each value. |
| A call's id returns one result, another input is refused, and an expired call has written nothing. | jobs | Calls are repeated on other nodes and interfaces. |
| A paused job writes nothing. Pauses and priorities change no result. | jobs | Two reads of `job changes` during the pause are equal. |
| A retry runs only unsuccessful programs, once. A cancelled job counts its writes, and a deleted one has ended. | jobs | The retry's number is in its tags. |
| `job changes` lists each change in order. An undo reverts each record once, subtracts `add`s, and leaves conflicts. | jobs | The model predicts the changes, the conflicts and the records. One job is undone after all reshards, and again in each restored cluster. |
| A feed has each change once after a saved cursor, in commit order per partition, after a consistent snapshot. | feeds | Consumers are killed and split into parts. The replica equals the export, no `change_id` repeats, tickets have no gap, and a second read is equal. |
| A read of a feed has all that was committed before it. A restore refuses old cursors and restarts the feeds. | feeds | The clients' clocks; a replica of each restored cluster. |
| An export is one point of the serial order, also at a URL. | export, bulk | The graph. |
| An import stores each row once. A repeated operation id, a lower epoch and a cancelled import store nothing. | bulk, http-api | The model. |
| A backup is a cut of records, jobs and results. Its programs end once in a cluster of another size, also after a prune. | backup | All checks above run on the restored cluster. Earlier results are equal to the original's. |
| All of that holds during a reshard, and during its cancellation. | operations | Reshards to 3 to 24 shards run throughout, and in restored clusters. |
| Commands outlast the failures that the manual lists, and no node exits by itself. | guarantees, cli | Any other error fails the run, as does a request that is open 70 s after the load. |

## Method

A run has 6 to 8 nodes in three zones, as processes in a private network namespace, and 100 s of load from 17 concurrent clients. Each request picks the command line, HTTP or Python at random, and some commands
are killed and repeated. Checkpoints come every 256 KiB to 4 MiB of log, so record files merge throughout. Two of the backups, which are incremental or local, are then restored into clusters of three nodes, during a kill or a pause.

The faults follow one another: SIGKILL, SIGTERM, a pause, a wiped disk, an old disk, a slow disk, a slow CPU, a cut-off node, a node that is dead beyond the rebuild timeout, a join, a drain, a kill of all nodes,
and a zone that is killed, paused, cut off, or cut from one other zone. About half are timed to a reshard's switch, or to the start of an undo, import, sweep, backup, export, pause, retry or feed.

To show that the checks can fail, a passing history was corrupted in 46 ways, one at a time, such as a repeated stop, a stale read, half a transfer, a skipped change of a feed or a write during a pause. Each copy was rejected by the check that was meant to reject it.

## Results

The machine had 32 cores and a load average of 90 to 180. The load gained features during the runs at `0d3c6722`, and has been complete since `347d1e46`.

| Commit | Runs | Failed by delay | Requests | Programs | Stops | Faults | Reshards | Restores |
|---|---|---|---|---|---|---|---|---|
| `0d3c6722` | 8 | 0 | 38,905 | 131,340 | 632,284 | 141 | 47 | 16 |
| `b94dc7b8`, dev profile | 6 | 0 | 23,829 | 88,253 | 422,464 | 99 | 46 | 12 |
| `347d1e46` | 18 | 2 | 86,011 | 286,483 | 1,331,966 | 325 | 153 | 34 |
| `1a6de6a9` | 5 | 0 | 25,610 | 82,397 | 395,515 | 91 | 44 | 10 |
| `a9771631` | 16 | 3 | 80,471 | 243,823 | 1,158,356 | 289 | 135 | 28 |
| `007e2846` with the fixes of B711 and B903, dev profile | 7 | 0 | 36,367 | 124,371 | 583,569 | 134 | 59 | 14 |

Programs and stops are those of the replay. The runs also checked over 290,000 programs of sweeps, 19 million changes of feeds, 600 cuts, 900 undos and 6,000 retries, during over 44,000 merges of record files.

**No run showed a lost write, a repeated write or a wrong answer.** Five runs failed by delay. In two, `job delete` gave up after 120 s because "a backup is reading the jobs", and a reshard took over 120 s. In three, a reshard had not switched 70 s after the
load, in one beside waiting deletions. Those three ended without a final export, so only their sweeps, imports and undos were checked. All five fit a cut that a failed node had left open ([B903](../bugs/B903-cut-of-a-failed-coordinator.md)) and whose timeout each election
restarted ([B711](../bugs/B711-cuts-of-dead-clients-outlive-leaders.md)), although the logs do not name the cut. Both are now fixed. The last row repeats those five seeds and two slow ones, and its slowest reshard took 54 s. A seed does not fix the timing, so the tests of those bugs are the stronger evidence. The cut of a dead client, or of an HTTP export whose node dies, still postpones a reshard for 30 to 60 s.

Before B1115 was fixed, frequent `job changes` postponed a switch for 106 s, so the load now leaves each reshard a gap of 11 s.

These failures were mistakes of the check. The table has only the run of the second, which passed the corrected checker, and omits the runs that tried out the harness.

- It expected one change per stop of an atomic program that visits a partition twice. The manual says one per program.
- It did not expect an export to see a row that a later row of the same running import replaces. The manual says that an import is in a cut up to a batch.
- It did not expect that `cluster reshard` is refused during an automatic reshard (3 runs), or that Python raises for a restored job whose retry the backup had interrupted (2 runs). Two of the former also ran while the harness was being edited.
- One history could not be parsed, probably because it had the text of a killed command. It was deleted before that was confirmed.

Two sentences of the manual were corrected. `job pause` does not stop an atomic attempt that outlasts its wait, and a reshard to another count is refused while one runs.

## After the last fixes

Six runs on a release build of `55bd34f2` passed. Four more on `929a6337`, the release's code, passed with 89,600 programs, 425,830 stops, 78 faults and 43 reshards.

## Not covered

- Power loss. A kill keeps unsynced writes, and the disks are a tmpfs with delayed syncs. Full and damaged disks, overlapping faults other than a zone or all nodes, `cluster recover`, and upgrades.
- Credentials, S3, Parquet and CSV, sorted imports, `--inputs-from`, `--retry-failed`, runs without `--job-id`, the retention of jobs, `restore --overwrite`, traces, and the language.
- The gas of programs other than sweeps is only compared with its budget and between copies of a result. The shares of priorities are not measured.
- Scale: a run has at most about 2,000 programs in flight and 120,000 stops.
