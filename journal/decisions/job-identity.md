# The identity of jobs across rollbacks, recoveries and restores

Three bugs had one form: a fact about a job existed only in the catalog, or only in a shard's record of a restore, and a loss of
entries removed it while its effects remained elsewhere. The options below were compared by reasoning; no timing decided anything.

## A lost job's number (B450)

After a rollback of shard 0, the counter assigned a number again that a client still held.

| Option | Result |
|---|---|
| A random id beside the number, which launches carry and homes compare | Rejected. The nodes cache modules by number, and the history, cancellations and purges use it too. So a stale launch at one home could give the new job's stops the wrong module elsewhere. At best, the new job is refused on that home. |
| Receipts in the catalog's responses | Rejected. They stall shard 0 once the client asks, but the number may be reused before that. |
| A random number for each job | Rejected. Lists, recoveries and audits need the order, and the ledger keeps closed jobs as ranges. |
| **A random skip per history** | Chosen. The random id is part of the number, so no message, key or cache changes. |

A rollback needs overlapping restarts, after which the history id is the leader's boot id. The counter stores the history of its last
assignment, and a leader with another one skips a random count: at most 1/65,536 of the incarnation's remaining numbers, which is 2^27 or
more at first. So the numbers are never exhausted, and two histories with k and m jobs share one with a probability of about (k + m) / 2^27.
A cluster without overlapping restarts numbers its jobs 1, 2, 3 as before.

The client repeats an open call without seeing a response, so a check in the client alone comes too late. A home that lacks the job
answers with its history id, and launches only a call that names it. The client names it after it has confirmed the job's number with the
catalog. That is one read of the catalog per job and home, and only after overlapping restarts.

The first batch of a `run` had no such check at first, because it is then sent twice in every cluster that has had a power cut. Its
programs could therefore run under a lost job (B657). It now has the same check, and the homes of one process share one read of the
catalog. The cost is two round trips and at most two repeated batches per home, and only after overlapping restarts.

## A lost retry (B432)

| Option | Result |
|---|---|
| Any forgotten job that has written counts as a retry | The earlier rule. Hiding failures by it left 0 of 60 true results after the loss of an unrelated job, so it only warned. It remains for jobs of earlier formats, which have no links. |
| The link in the entry of the retry's first write on each shard | Rejected. Each writing stop would test a set, and each transfer would carry the link. |
| `cluster recover` marks the failures on their homes | Rejected. Open readers compare a hash of the results, and would report a change as a loss. |
| **The client commits the link on all data shards before the first launch** | Chosen. A recovery keeps a prefix of a log, so a surviving write implies a surviving link. It costs one commit per shard and retry, and nothing per stop. |

A link counts only on a shard that has history of the retry, or has purged or lost that history. So a retry without writes changes nothing.
That rule was wrong for a separate retry, which passes its programs on to its own retries (B655), so its link always counts. Following the
chain of links on each shard would be more exact, but fails where an earlier recovery, or a backup, has removed one of them.
The client reports the job's failures as `unknown` instead of omitting them, which keeps their ids and their errors visible. Backups have the
links of all retries (B991). A shard that is added later, or takes over records, must get the links too.

## A lost restore (B471)

| Option | Result |
|---|---|
| Count a shard without the restore as incomplete, and continue that restore | Failed: it skips the other shards, and `--overwrite` restored 12 of 60 records. |
| Store a phase for jobs and one for records on each shard | Rejected. The stored phase is lost with the shard, a later restore of records replaces it, and the cluster that made the backup never had one. |
| **Every restore has both phases** | Chosen. A restore of records first sends the programs of all abandoned jobs, and each shard stores those that it lacks. |

Both phases lie within the shard's loading phase, which a recovery voids, so the command cannot complete without them. Results have no
index by id. So the client finds the launches without a result, and a key per reloaded result makes that load idempotent. If the last restore
was that of the jobs, it is continued first on the shards that lack it, which also brings back their history.
