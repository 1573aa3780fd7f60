# Checking the promises from outside

**Problem.** The simulator runs the core but not the sockets, the log files, LMDB, the command line or the client's
retries. A user also needs a check that does not trust our internals.

All local figures come from a 32-core machine that other builds and clusters kept at a load of 30 to 80. They are
single runs, and show the size of an effect and no more.

## How the history is checked

| Option | Outcome |
|---|---|
| `reconcile.py` with `check_run.py` | It takes the order of stops from return values, so it cannot check a program that fails, exhausts a budget or is cancelled. It has no times. Not used. |
| A general linearizability search | Not built: a million stops are far beyond it, and tickets make the search unnecessary. |
| A journal entry per stop, in the data | Chosen. The export gives each partition's order for every program. One topological sort gives the order of the replay, and one pass over it checks real time. |
| A model of the program in Rust | Not built: it could not predict gas, nor where in a stop the gas runs out. |
| A replay in our own VM | Chosen. A deterministic VM bug would be invisible here; the differential tests against CPython cover that. The checks of tickets, repeated stops, times and budgets do not use the VM. |

The clients are `meshvm` processes, so a client kill is a real SIGKILL and the printed lines are what is checked. An
attached `run` that is repeated launches a lost program again and hides the loss, so most jobs are detached.

Faults are tied to rounds of launches, not drawn on a timer: without faults the cluster finishes 15,000 of these
programs in 8 s, and faults on a timer would mostly hit an idle cluster.

## Can the check fail?

Unit tests corrupt a correct history in each way that a checker looks for. Bugs were also planted in a real build:

| Planted bug | Verdict |
|---|---|
| No deduplication of transfers | Failed: jobs never finished. That hid the duplicates, so a stalled run now also searches the export for repeated stops. |
| A launch is acknowledged before its commit | Failed: acknowledged programs without a result. |
| A read is answered without a quorum | Failed on freshness only: 17 violations, such as reads of a head that never committed. |
| `fdatasync` does nothing, then power loss on all machines | Failed: acknowledged programs without a result. |

## What it found

No run showed a lost, repeated or wrong write or result. It found these:

1. **A client joined the wrong cluster.** While a node was down, another local cluster took its port. A client accepted
   that cluster's map and launched 1,562 programs there. Clients now refuse addresses of different clusters, and each
   temporary cluster has its own loopback address.
2. **A backlog at the hot partition cut its throughput to 900 stops/s**, from over 5,000, with idle nodes. The first
   guess, a slow scan of a large partition, was wrong. A delegate dropped its state after 5 s and then ignored requests
   for it, and each ignored request blocked a slot for 500 ms. With the request forwarded, the work left after the last
   fault (50,000 programs, seed 2) took 45 s and 28 s in two runs; before, a third of the programs were unfinished after 60 s.
3. **Programs kept starting during such a backlog**, so ghosts were evicted and three quarters of the hot stops needed a
   rebuild. `--programs 50000 --nodes 8 --seed 3 --faults pause --rounds 8` did not finish within 70 s of the last
   fault, twice. With a larger request window it took 40 s. Since then a congested job also starts no programs.
4. **A lock convoy.** With 3% atomic programs, waiting plain stops queued behind each other and woke one at a time, long
   after the locks were gone: 150 to 300 hot stops/s, and 4,631 of 10,000 programs done after 44 s, without any node
   fault. When plain stops may overtake each other, all finish in 14 s. The mix stays slow under faults:
   50,000 programs took 122 s, 84 s of it after the last fault, against 67 s and 28 s without atomic programs.
   **Open:** with seed 4, at a machine load above 110, it had not finished 150 s after the last fault, so that history
   was not checked. The cluster was healthy and advancing, with 25,000 blocked stops, and had rebuilt 115,000 states for
   62,000 committed stops. Probably each release wakes all plain waiters, which are rebuilt only to meet the next lock.
   After a partial fix (`atomic.md`), that seed passed all checks on `6871b9e` at a load of about 25: 123 s, of which 87 s
   after the last round. The mix is still slow.
5. **One long builtin call delayed its neighbours.** Beside 24 programs on 3 nodes, a 10-hop program (16 ms alone) took
   62 ms if they looped, 238 ms if they ran into the memory limit, 1.4 s if each wrote 16 MB, and 4.5 s if they sorted
   a million ints in a loop. No election took place. Stops that overrun their slice are now paced: beside the
   sorting programs it then took 104 ms, against 65 ms alone on a busier machine.
6. **`run` without `--job-id`, killed between its last result and its exit,** counts as finished, so the same command
   starts a new job. The window cannot be closed, so the manual says to give a job id.

## Separate machines

Nine servers with 2 cores each and one client, virtual machines on a tunnelled network, TLS on, a checkpoint every
128 MiB of log. A power loss drops unsynced writes. These runs had no atomic programs.

| Programs, rounds | Faults | Time | After the last round | Fenced stops, offers | Verdict |
|---|---|---|---|---|---|
| 50,000, 105 | power loss on one machine 3 times and on all 3 times, 3 pauses, 3 partitions (one of them one-way), a disk at 10 operations/s, 5% packet loss, a machine destroyed and replaced by an empty one 50 s later, 350 client kills | 212 s | 1.7 s | 366, 256 | all five hold |
| 50,000, 40 | power loss on one machine 2 times and on all 3 times, 5 pauses, 3 partitions, 153 client kills | 141 s | 61 s | 1,303, 2,555 | all five hold |

## Disk faults by hand

Three local nodes, each case under `meshvm chaos --address` with 4,000 programs. All five promises held in each.

| Fault | Behaviour |
|---|---|
| Bytes flipped in the log; the log truncated; the log deleted | The node starts with what is intact and catches up. Healthy within 1 s. |
| 300 bytes flipped in the store; the store truncated | The node moves its data aside and copies snapshots. Healthy within 1 s. |
| A full disk (tmpfs) | The node exits and names the file and the error. The others go on. It rejoins once there is room. |
| Two of three directories emptied | Every shard stalls and `cluster status` says why. With one directory put back, all programs finish. |

## Not checked

A failing `fsync`, clock jumps, a loss of data on a second node during a recovery, and the serializability of what an
aborted attempt read.
