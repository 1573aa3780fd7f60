# Jobs in backups

**Problem.** A backup had only records. A job that added 685 was backed up, restored and repeated with its `--job-id`, and
the value became 1370: the new cluster had the writes but not the launches that prevent a second run.

All options below were compared by reasoning; only the chosen ones were built.

## Programs in flight

| Option | Verdict |
|---|---|
| Continue every program from its state | The cut would need the outboxes, consumed ranges and custody chains of all shards. Links name shards and log indexes, so every state would have to be rebuilt for another shard count. |
| Abandon all jobs, as a recovery does | A job of which one program was running could never launch its other 49,999. |
| Omit the programs without writes, and let a repeated command launch them | It silently loses the acknowledged launches of a detached job. |
| **Relaunch those without writes; give the others the result `unknown`** | Atomic jobs continue completely. An ordinary stored result needs no special case in result streams, status or deletion. |

## The catalog

Reading the catalog after the data shards looks sufficient, because it then has all their jobs. It is wrong: a job that was
released after the cut would be restored as released with half its launches, and the repeated command would start a second job.
So the metadata shard takes part in the cut, with before-images. No transfer reaches it, but it defers requests between *Open* and
*Start* like any shard, and the resulting real-time order is all that relates it to the others. The price is that a backup
needs that shard.

The catalog is copied as raw keys and values, so later additions to it are in backups without further code. That requires jobs to
keep their numbers, and so a destination without jobs. Renumbering would need a translation for every kind of key. The destination
also takes the incarnation of the source, because job numbers say whether a job is abandoned.

## Details that were not obvious

- A home knew the id of an unfinished program but not its job, and two jobs often share ids. The job number now precedes the stored
  id. A backup waits for programs that were stored without it, before an upgrade.
- The catalog must be restored before any launch. Otherwise the audit takes a home's job numbers as proof that the catalog has lost entries.
- Queued programs are launched last, and the shards first close the restore's imports. Otherwise a repeated or suspended
  `restore` would overwrite their writes. For the same reason, repeating a completed restore that launched programs writes nothing.
- A purge would need before-images of all results of a job. It waits instead, and a backup reads jobs first to keep that short.
  At first it waited only once its shard had reached the cut. A deletion that the catalog logged after the cut could then purge a home
  that was still before it, and the backup had an open job without its launches. The simulator's check of backups reported that state.
