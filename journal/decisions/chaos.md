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

## An independent check

A model that wrote none of meshvm checked commit `8821a49` with its own programs, load driver and checker, through the
command line and the HTTP API. They share no code with `meshvm chaos`, and are not in this repository.

Each stop takes a ticket and reads a slice, chosen by the data, of an input of up to 500 KB. The load also has 2,500 or
5,000 programs with 80% of their stops on one partition, `@atomic` walks and transfers, small budgets, cancelled and
deleted jobs, killed clients, reads, exports and backups. The checker puts all stops, atomic programs, reads and exports
in one order that must agree with real time, and replays it under CPython. Gas is compared only for programs with
partitions of their own, against `--dry-run`. The checker reported each of ten kinds of doctored history.

| Cluster | Load | Faults | Violations |
|---|---|---|---|
| 3 to 7 local nodes, 5 runs | 157,555 programs, 1.6 million stops, 18,897 reads, 131 exports | 83: kills of one, two and all nodes, pauses, partitions, empty and old disks, replacements | 0 |
| 9 machines with 2 cores, TLS, 2 runs | 204,410 programs, 2.0 million stops, 2,563 reads, 54 exports | Power loss on one machine 9 times and on all 7 times, 23 partitions (6 one-way), 7 pauses, a machine destroyed and replaced | 0 |
| The same, 2 runs | 50,000 programs of `reconcile.py` each, checked by `check_run.py` | Power loss on one machine and on all, an emptied disk, 4 pauses, 3 partitions (2 one-way) | 0 |
| 3 to 6 local nodes, 6 runs | 1,000 programs each | An interrupted `cluster init`; two or three lost disks, `cluster recover`, an old directory put back; `restore` | 0 |

- The five local runs requested 220,508 input parts and 67,731 whole inputs, and prefetched 1,736 parts.
- Leader shedding has no counter of its own. Without faults, the hot job caused 2 transfers of leadership with
  `--hot-stop-rate 200`, and none with 1,000,000. One of the five runs used 200.
- `34b486f` then changed how a home starts atomic attempts. Two more local runs on it (71,105 programs, 42 faults) had no
  violation.
- Two old or empty disks stalled their shards in 7 of 7 trials, and nothing was lost once the directories were back.
- On an earlier commit, `node remove` of a dead node stalled in 2 runs, after a new node had joined. `99a850b` had
  already fixed that, and it did not recur.
- `cluster recover`, repeated right after an interruption, could meet an election and ask to be run again. Since
  `946f91a`, it waits up to 15 s for that election.
- A power loss closes no connection, so an HTTP client without a timeout waits for ever. In the first run on machines,
  that left 122 of 170 s without client reads. The second run gave them a timeout of 4 s.

## An independent check of 0.2.0

Another model checked `8b2f659` in the same way, with a hot partition, an amended shared table, atomic programs, killed and doubled
`run` commands, and undos. Its checker rejected each of 11 doctored histories.

| Cluster | Load | Faults | Violations |
|---|---|---|---|
| 3 to 8 local nodes, 4 runs | 570,934 programs, 132 undone jobs | 91 pauses, 66 kills of one or all nodes, 20 empty and 13 old disks, 550 killed clients | 0 |
| 100 one-core machines, TLS, 1 run | 210,350 programs, 37 undone jobs | 253 pauses, 121 kills, 10 cuts, 279 clock steps of up to an hour, power loss on one machine 7 times and on all once, 199 killed clients | 0 |

Faults were aimed at hot leaders, delegates, relays and gateways by their counters, so many hit other nodes. The check did not use HTTP,
Python, backups or membership changes.

A further model checked `a2842d0` on 3 to 8 local nodes through HTTP, Python and the command line: 461,688 programs, 401 faults, 3 restores
and 6 undos, without a violation. Its checker rejected each of 7 doctored histories. It had no cuts, power loss or TLS. Beyond the promises, it found
[a recovery that hid lost jobs](lost-shards.md#an-unconfirmed-shard-is-no-witness). Nine runs of its scripts after that fix had no violation.

## Not checked

A failing `fsync`, a loss of data on a second node during a recovery, and the serializability of what an
aborted attempt read.
