# B1060: a little work of a higher priority stalled the lower ones

Every stop reserved its node for 8 times its cost. So a service that used an eighth of a node left the lower priorities about 2% of it, and the rest
was idle. That helps a job with a backlog, which ends sooner. It finishes no more calls of a service.

## Options

| Option | Verdict |
|---|---|
| A smaller multiple | Rejected without a build. The target of 1.5 times needs it. |
| No reservation for jobs with calls | Rejected without a build. A trickle of runs does the same, and an overloaded service needs the reservation. |
| Reserve only if the stop's shard is the home of 4 unfinished programs of its job | Built. That number is the rate times the latency, so a service whose calls become slow gets its reservation back. |
| Reserve also after 32 stops of a priority that never left the node's queues empty | Built. One tree has only one home. And many small jobs that fill a node would starve the lower priorities, whose guaranteed share exists only during a reservation. |

## Measurements

In the virtual time of the lockstep cluster, a normal job takes 0.475 s alone. Beside high jobs of 3 programs each, which only hop:

| High jobs | Before | After |
|---|---|---|
| 8 | 0.49 s | 0.485 s |
| 16 | 1.89 s | 0.53 s |
| 24 | 6.05 s | 0.91 s |
| 30 | 5.71 s | 5.02 s |
| 40 | 5.18 s | 5.18 s |

From 30 jobs on, 32 of their stops arrive in one step, and count as a backlog. The times of one high job of 1, 3, 12, 50 or 200 programs beside four
normal jobs are the same before and after, at 1.02 to 1.32 times those alone. The two rules were measured only together. An attempt with real
processes gave no result, because the batch job alone varied between 3,000 and 9,300 stops per second on a loaded machine.

The tests are `few_programs_of_a_higher_priority_hardly_slow_a_job` and `priority_without_a_backlog_takes_only_its_own_work`.

## A planted bug that was none

`throttled-job-starves` required more credit than the maximum, and was missed. Credit exceeds that within a step, so nothing starved. It now denies all
credit, which the scheduler's unit test catches. The lockstep test of the target still misses that.
