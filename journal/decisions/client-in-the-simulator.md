# The production client in the simulator

## The problem

Of 445 recorded bugs, 133 were in workflows that the client drives. The simulator had found 6, because it ran 1,397 lines of
substitute clients, which sent 22 of 41 kinds of requests.

## Options

| Option | Outcome |
|---|---|
| Rewrite the client without I/O, like the core | Not tried. The prototype showed that it is not needed. |
| One paused tokio runtime for the cluster and all clients (the prototype: 213 lines, 240 seeds, 100 of 100 replays equal) | Tasks belong to no process, so a client cannot be paused, and a kill runs its destructors' requests. It needed `--cfg tokio_unstable` to seed `select!`, and so a special flag for every build. |
| **One paused runtime per client process, stepped by the simulator** | Chosen. A kill drops the runtime, and a pause omits steps. |

tokio does not tell when its next timer is due. So a process has a step when a response arrives, and otherwise after 5 to 40 ms, by
which its timers are late. A step ends with a sleep of 1 ms, because a paused clock advances only when every task waits.

Without `tokio_unstable`, every `select!` of the client is `biased`. A `watch` channel wakes several waiters in a random order, so
the import uses a `Notify`. The parser threads stay real, and the simulation blocks until they answer.

The environment is a thread-local, like tokio's own context. As a field of `Client`, it would have had to reach functions that
have no client, such as the parsers.

## What stays a substitute

- Requests that the client would not send: another input for a launched id, a launch after a deletion, an early purge, late copies.
- Reads that go to a random replica, so that deposed leaders get them.
- The two feeds that keep an import open. A real feed waits on a thread, in real time.

The checks are as strict as before, because an observer records each launch and result when it crosses the connection. The
client's output must then equal that record. The sizes in three requests are changed in transit, so that small jobs have many pages.

## What failed

- The simulator polled its clients with a waker that did nothing. A `FuturesUnordered` yields by waking itself, so commands began up
  to 1.2 s late, which a test of latencies noticed.
- One run per batch made a test with 2,000 batches quadratic, because each run reads all results of its job. It is now one run with `--rate`.
- Random pauses rarely let a cut expire between its opening and its first read, so about 500 seeds missed `cut-opened-in-the-past`.
  With a pause at that point, seed 17 catches it. B324, planted again, was missed as long, until more calls aimed at retried
  programs during a deletion; seed 94 catches it. Seeds 2 and 61 catch the two parts of B371.
- With the command's closure as a type parameter of the process loop, each of about 40 commands compiled that loop again. The type is now erased.

## Numbers

These are from debug builds on a loaded machine, in CPU time.

| Measurement | Value |
|---|---|
| A seed with the substitutes (300 seeds; 30 seeds beside the next row) | 0.33 s; 0.39 s |
| With the production client, and job and import rounds in every seed (30 seeds) | 0.87 s |
| With job rounds in 60% and import rounds in 40% of the seeds, and a restore in 12% (400 seeds) | 0.69 s |

The profile is flat: tokio has 6%, the client 2%, and most of the rest is the core, which now gets more requests. The first 1,500
seeds found [B570](../bugs/B570-source-of-a-deleted-job.md), [B571](../bugs/B571-restored-history-of-a-deleted-job.md) and
[B572](../bugs/B572-call-during-a-deletion.md).
