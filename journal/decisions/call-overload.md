# Calls under overload: refusal and start timeouts

## The problem

A stored call runs whether or not its caller still waits. Open-loop `@atomic` calls on one hot record (6 nodes, 1 ms round trips,
1.5 ms syncs) went from 15 to 150 per second for 15 s, with callers that time out after 2 s. The record serves about 35 per second, so
the burst left a queue at the homes, and every call timed out for a minute afterwards.

## Refusal

| Option | Verdict |
|---|---|
| Each home looks only at its own queue of launches | Rejected without a build. A plain call waits at the shard of its lock or its hot partition, which the home does not see, and most homes of a large cluster have no waiting call at all. |
| Each shard tells the home of every delayed stop | Rejected. A batch job that saturates the cluster would send a message per pair of shards. |
| Each shard tells one home per job, and that broadcasts if the job has calls | Built. A batch job costs at most one message per shard and 150 ms, and only while its stops wait over 1 s. |

A rule on the measured wait alone admits everything that arrives in the second before the first call has waited 1 s, again after each
drain. So for 5 s after a refusal, a home also refuses by its queue length and its recent rate of starts. That estimate is not used at other times, because one
slow sync beside many fast calls would make it refuse calls that never wait 1 s. The two rules were measured only together.

A long stop that has had a worker does not count as waiting. Otherwise three endless calls would close their job to all others.

| Seconds | Calls per second | Answered within 2 s | Refused | Timed out |
|---|---|---|---|---|
| 0 to 5 | 15 | 84 | 0 | 0 |
| 5 to 20 | 150 | 239 | 1,759 | 244 |
| 20 to 25 | 15 | 71 | 4 | 0 |
| 25 to 40 | 15 | 224 | 0 | 0 |

This is one run of a debug build on a loaded machine. During the burst, half of the stored calls still take over 2 s: 1 s for the start, and about 1 s for
the lock, for which one program of each of the 24 homes waits.

## Start timeouts

The deadline is a key of the home, named by the job and the program id, and is written with the launch. A field of the ledger would need the serial, which a
restore changes. Expiry is an ordinary stop 0 that ends the program, so the home's log decides between start and expiry, and results, retries and
backups need no new path. The key is deleted by a start and kept by an expiry. That spares it a before-image: a backup whose cut has the call
queued either has the deadline, or the call has started in time in the original cluster.

A client that is refused until its timeout ends sends a timeout of zero, which is stored as expired. So the caller always gets a final status, and `job retry` can run the call.
