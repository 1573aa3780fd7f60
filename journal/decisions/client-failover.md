# The client through failovers and crashes

## Finding a new leader

A paused leader keeps its socket open and answers nothing, exactly like a leader with a slow disk. A short timeout would
resend megabytes to a disk that is already behind, and a long one would stall the job.

After 150 ms (350 ms for a long poll) a request keeps waiting while the two other replicas are asked for their status,
at most 20 times a second per node and on a separate connection. It moves only to a replica that itself claims to lead
in the highest epoch seen. Following a follower's hint was rejected on paper: a stale hint would abandon a healthy
request.

Measured on 3 nodes with 1,500 launches a second, pausing one node for the rest of the run (load average about 50): the
most delayed result was 0.49, 0.49, 0.50, 0.51, 0.58 and 0.69 s late in six runs, election included. With a scripted
commit delay of 1.2 s, a launch is sent once.

## Recognizing an interrupted job

This section describes release 0.1.0. [Submissions](submissions.md) have replaced its fingerprint and its single release.

Without `--job-id`, a repeated `run` must resume a dead client's job but not join a live one. The first version dropped a
candidate as soon as its catalog record changed. Review found that a heartbeat which is in flight when the client is
killed can commit after the new client's first read, so the dead job looked alive and every program ran twice. A job now
needs two heartbeats within 15 polls to count as alive, and heartbeats come every 300 ms instead of 400 ms. Polls are
counted instead of time, because no heartbeat can commit while the metadata shard is down.

The remaining ambiguity is inherent: a client that is suspended for over a second looks dead, and one that is killed
between releasing its job and exiting looks finished. `--job-id` has neither problem.

The second window cannot be closed while a finished run, repeated, starts a new job. "Exited" and "killed one instruction earlier"
leave the same state everywhere but in the caller, and the caller can die just after the exit too.

| Option | Outcome |
|---|---|
| Never start an identical job again without an option | Sound, but a nightly job with unchanged inputs would silently do nothing. |
| A receipt file that the last system call deletes | Not built. It shortens the window only for a retry on the same machine, and adds local state. |
| A child process that releases the job after the exit | Not built. It cannot see the exit status portably, and races with the next run. |
| **Release last, and report success from then on** | Chosen. |

The first version released before it printed the summary, and returned the release's error. So a closed pipe, a lost response or
SIGTERM gave a failure status for a finished run, and the retry ran every program again. Since [B197](../bugs/B197-signal-at-final-commits.md),
only SIGKILL, a crash or a power cut during one commit does, after the summary. An HTTP launch was released before its response, which may be lost, so it now requires a job id.

A suspended client and the run that resumed its job both reported success, although the programs had run once for two commands. A
job now has an owner, which a resuming run replaces by compare-and-swap, and only the owner can release it. The other run fails.

Results in a pipe are not yet with their reader: a Python caller that crashed while it read them ran every program again.
So the Python client passes `--await-reader`, with which the release waits for a byte on stdin.

## Another cluster at the same address

In a fault run, another local cluster took the port of a stopped node. The client accepted its map and ran a job against
its data. Now the given addresses are compared with the map: the client refuses if two of them answer for different
clusters, or if most of them are not members. Every later connection carries the cluster id in its handshake. A single
address gives nothing to compare, so its cluster is accepted.

## Forgetting an import

A shard must refuse a delayed copy of an import batch for ever, or the copy could undo later writes. With ids that clients chose, it
had to keep a key for every import, also for each single record sent over HTTP.

| Option | Outcome |
|---|---|
| Expire keys by the client's clock | Not built. A slow clock would get valid imports refused. |
| Keep the latest N ids | Not built. N small imports would end a long one. |
| **The shard issues the id, and the client closes it** | An unknown id is refused, so forgetting is always safe. Only interrupted imports stay, and at most 1,024 per shard. It costs two more commits per import and shard. |
