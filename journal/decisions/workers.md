# Workers for long stops

## Problem

The VM ran on the thread that sends heartbeats, and yielded only between instructions. One call such as `sum(range(10**10))`
cost a node its leaderships, and each new leader ran it again. A long stop also held its partition, restarted after any import
into it, and shared one queue with all jobs.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Interrupting a builtin | Only one slice of the budget is spendable. A charge that would fail takes the next slice, unless a flag is set. | A check in every charge, which costs short stops too |
| A stop at the end of its first slice | It starts again. The slice rose from 200,000 to 1,000,000 gas, and [adapts to the job](#the-adaptive-slice). | Moving the machine: every short stop would have to record its reads |
| Reads of a worker | Pages that the core copies on request, validated at the end | A snapshot: the active memtables and the tail are mutable. A whole copy: partitions can be large. |
| The partition | Not held. Conflicts are detected by key, and only a repeated run makes writers wait. | Holding it, which makes a small job wait for each long stop |
| Fairness | Preemption by restart, with one worker that is never preempted | A thread per stop: each can hold a heap of 128 MiB |
| Panics | Release builds unwind, and a hook aborts unless the VM is running. `--vm-panic-partition` injects one. | Worker processes |

## Measurements

Three nodes on a 32-core machine whose load average was 55 to 70, so the times are noisy. One cluster per row; each time is one
`meshvm run` process. The small job has 111 programs of 5 hops, and took 0.05 to 0.2 s on the idle cluster.

| Beside | Small job, s | Cancellation, s | Elections |
|---|---|---|---|
| 3,000 programs of `bad_programs.py` | 0.47 right after their launch, then 0.14 to 0.20 | 0.12 | 0 |
| The same, with all processes on one core | 1.14 right after their launch, then 0.14 to 0.17 | 0.16 | 0 |
| 30 endless loops with 40 MB each (the small job has 10 long stops, 0.07 to 0.09 s alone) | 0.08 to 0.10 | 0.07 | 0 |
| 5,000 programs on the same partitions, 10,000,000 iterations per stop | 0.13 to 0.17 | 0.16 | 0 |
| The same with 100,000 iterations, which run inline | 0.32 to 0.39 | 0.17 | 0 |
| The same with 10,000 iterations, which were delegated (three clusters) | 0.2 to 1.8 | 0.08 to 0.45 | 3, 0, 6 |
| The same with `--placement move` | 0.46 to 0.61 | 0.29 | 0 |

A stop of 0.65 s took 0.76 and 1.69 s beside an import into its partition every 0.2 s. An `@atomic` loop of `get`s with
1,000-byte keys fails after 0.2 s, at a peak of 73 MiB.

`bench main --programs 5000 --nodes 3`, alternately, in µs of CPU per stop: 85, 79 and 103 before the workers, and 79, 84 and 85
with them and with unwinding.

## The adaptive slice

At first a job skipped its slice after four long stops in a row. Any short stop reset that count, so a job with both kinds kept
wasting whole slices. Now a long stop halves the job's slice, down to 1/256, and a short one raises it only to twice its own gas.

With all processes on one core, the slowest of 15 small jobs after the launch of 3,000 bad programs took 1.86, 1.50 and 1.52 s with the count,
and 0.17, 0.16 and 0.17 s with the adaptive slice, alternately. The second build also had other changes, among them the
[rejected suspension](large-jobs.md#rejected-suspending-the-busiest-job).

## What failed

- At first a run was validated only at its end. A stop that polls a record then used all its gas before it saw an import. The
  core now interrupts a run that has been outdated for 500 ms.
- Two million programs with tiny states all started at once, because only their bytes were limited. A small job then took over 25 s,
  and a node reached 1,583 MiB resident. With at most 4,096 running programs per job and node, it takes 0.9 to 1.8 s while they run,
  1 to 4 s while they are cancelled, and up to 9.5 s while they are launched, with 12 and 72 elections in two runs. The nodes reach
  650 to 760 MiB resident, of which about 300 MiB are anonymous. The load average was 55 to 105. A status request took 0.1 to 1.2 s
  during the launch, so the nodes' rounds are long.
- Limiting a batch to about 128 launches showed no gain there, and the launch took over 90 s instead of 29 to 37 s. The load average
  had risen to 170, so that run decides nothing. The limit is not in the code.
