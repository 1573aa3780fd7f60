# Where the time of the main job goes

## The question

One 32-core machine reproduces the CPU time per stop of 400 machines, but not their wall time. Do the 400 mostly compute,
send or wait, and who is last? Only 400 machines can answer that. Four machines first tried the scripts.

## `027f131` on 400 machines

400 one-core VMs with 4 GiB in three failure domains, TLS, disks capped at 3,000 IOPS and 125 MiB/s, and one 8-core client. The network
is a tunnel that runs on each machine's own core. The method is in [the manual](../../docs/benchmarks.md#where-the-time-goes).

**The machines and the programs are at full size, and the data is not: each job has 1.6 million records** (the larger one 4.8 million), not 3 billion.
This release needs about 96 minutes to import those, and 8 GB on data volumes of 8 GiB.

| | Job 1 | Job 2 | Job 3 | Three times the load |
|---|---|---|---|---|
| Programs, stops | 50,000, 1,122,441 | 50,000, 1,123,533 | 50,000, 1,124,430 | 150,000, 3,375,084 |
| Wall time (s) | 6.88 | 7.73 | 8.47 | 15.11 |
| The limit (s), and the ratio to it | 2.4; 2.9 | 2.4; 3.2 | 2.4; 3.5 | 6.9; 2.2 |
| Wrong answers, elections | 0, 8 | 0, 16 | 0, 16 | 0, 0 |
| First and last launch acknowledged (s) | 0.29, 3.26 | 0.28, 3.13 | 0.27, 2.87 | 0.77, 8.81 |
| Half, 90% and all machines have finished their launches (s) | 2.28, 2.41, 3.06 | 2.00, 2.12, 3.02 | 2.21, 2.34, 3.38 | 6.68, 6.79, 8.66 |
| Half, 90% and all machines have finished their stops (s) | 6.44, 6.70, 6.88 | 6.50, 6.92, 7.51 | 7.49, 8.15, 8.39 | 13.47, 14.36, 14.86 |
| Half, 90% and all machines have finished their results (s) | 5.80, 6.13, 6.91 | 5.81, 6.09, 7.73 | 5.70, 6.12, 8.47 | 11.10, 11.47, 15.11 |
| Half, 90% and 99% of the stops have run (s) | 2.87, 4.49, 5.45 | - | - | - |
| Program p50, p99 (ms) | 2632, 4840 | 2496, 4902 | 2532, 4814 | 3326, 7131 |
| Up to the 90%: computing (the node, user mode) | 20% | 20% | 19% | 22% |
| Up to the 90%: the node's system calls (sockets, log) | 7% | 6% | 5% | 6% |
| Up to the 90%: sending outside the node (interrupts, other processes) | 19% | 19% | 17% | 19% |
| Up to the 90%: the sampler | 1% | 1% | 1% | 1% |
| Up to the 90%: taken by the host | 9% | 8% | 8% | 9% |
| Up to the 90%: idle during disk I/O | 2% | 2% | 2% | 2% |
| Up to the 90%: idle, waiting for an input or the schedule, with states queued | 3% | 3% | 4% | 4% |
| Up to the 90%: idle, waiting for its own commit | 25% | 26% | 22% | 19% |
| Up to the 90%: idle, waiting for work from others | 14% | 14% | 22% | 17% |
| CPU per stop: the node, the machine (µs) | 672, 1145 | 716, 1219 | 742, 1261 | 506, 850 |
| Machines (median, 90%, maximum): not idle (%) | 54.2, 76.7, 93.5 | 53.7, 74.1, 97.2 | 47.5, 70.9, 96.2 | 55.7, 75.5, 93.9 |
| Machines: mean commit (ms) | 19.0, 28.7, 122.3 | 18.2, 27.8, 138.9 | 18.4, 28.4, 239.1 | 21.5, 38.2, 251.0 |
| Machines: mean log sync (ms) | 1.4, 3.3, 18.2 | 1.3, 2.8, 17.5 | 1.3, 2.8, 26.6 | 1.7, 3.7, 24.4 |
| Machines: disk operations per second | 435.0, 481.3, 529.4 | 467.4, 523.7, 596.8 | 389.2, 424.7, 462.5 | 377.3, 417.3, 455.6 |
| Machines: disk MB per second | 4.4, 4.8, 6.9 | 4.3, 4.8, 7.3 | 3.7, 4.1, 6.0 | 5.6, 6.1, 8.5 |
| Machines: sent MB per second | 4.9, 6.7, 17.9 | 4.7, 6.5, 17.1 | 4.0, 5.4, 15.0 | 6.9, 8.9, 24.4 |
| The busiest 5% of machines; all (medians): stops | 2244; 2390 | 2070; 2379 | 2275; 2422 | 7174; 7490 |
| The same: time taken by the host (%) | 52; 3 | 53; 3 | 51; 3 | 43; 5 |
| The same: hashing speed before the jobs (MB/s) | 507; 598 | 487; 598 | 486; 598 | 520; 598 |
| Mean hop from or to one of those; other hops (ms) | 194; 91 | - | - | - |
| All programs: median start (s), median hops | 1.52, 23 | - | - | - |
| All programs: hop p50, mean, p99 (ms) | 74, 101, 528 | - | - | - |
| The last 1% of programs: median start (s), median hops | 1.68, 37 | - | - | - |
| The last 1% of programs: hop p50, mean, p99 (ms) | 81, 124, 695 | - | - | - |
| The client's launch: MB sent, busy cores | 1190, 4.1 | 1112, 4.0 | 1115, 4.4 | 3379, 4.2 |

A fifth job without the sampler took 7.92 s, with 476 µs of node CPU per stop. 20 programs on the idle cluster took 434 ms (p50) and 648 ms (p99).
This set of machines was slower than the one of `docs/scale.md`, on which the job took 4.3 s. Valkey was not run.

### The limit

The client sends 1.1 to 1.2 GB through one link, and 90% of the machines have their launches after 2.1 to 2.4 s. We take 2.1 s as that link's limit.
The last program then needs up to 40 hops. Each takes at least three legs of 1 ms, a round trip of 2 ms to a follower and one sync of 1.4 ms, so 40 take
0.26 s. The CPU time overlaps with the launch: 1.12 million stops at the 140 µs of a minimal data path, and as much again for the tunnel, are 0.8 s on
400 cores. The disks are at a sixth of their cap. So the limit is about 2.4 s, and 6.9 s for three times the load.

### Job 1 over time

| From (s) | Stops per second | Median machine not idle | Machines over 95% | Hop p50, mean, p99 (ms) |
|---|---|---|---|---|
| 0.0 | 15 | 13% | 0 | |
| 0.5 | 21,000 | 59% | 3 | 83, 105, 430 |
| 1.0 | 117,000 | 66% | 36 | 98, 123, 487 |
| 1.5 | 236,000 | 70% | 40 | 93, 128, 734 |
| 2.5 | 415,000 | 66% | 19 | 72, 101, 627 |
| 3.5 | 272,000 | 61% | 19 | 68, 89, 408 |
| 4.5 | 148,000 | 55% | 15 | 62, 72, 223 |
| 5.0 | 74,000 | 56% | 12 | 53, 64, 253 |
| 5.5 | 23,000 | 50% | 10 | 35, 43, 180 |
| 6.0 | 4,400 | 31% | 3 | 28, 39, 160 |

### What that says

- **The machines mostly wait.** They are idle for 44 to 50% of the time, and the median one never exceeds 70%. With three times the load, the job has 1.5
  times the throughput. So the job is bound by the latency of a hop, 101 ms on average against a floor of 6.4, and halving the CPU time cannot by itself halve the wall time.
- **The tail by machine is short, and the tail by program is long.** Programs hop everywhere, so all machines finish within 0.2 to 0.6 s of the 90%. But
  90% of the stops have run after 4.5 s of 6.9. The last programs started only 0.16 s after the median one. They are last because they have 37 hops instead of 23, at 124 ms
  instead of 101. So programs with many hops should start first and go first.
- **The busiest machines are slow, not loaded.** They run no more stops than others, and their hosts take half of their time. A hop from or to one of those 5% takes
  194 ms against 91. Hops between other machines still cross them as relays, and commit on them as followers; that share was not isolated.
  Moving leaderships and relaying off them is work for the main job, not only for failures.
- **The cost follows the rounds, not the stops.** At 74,000 stops per second the median machine is 56% busy, and at 415,000 it is 66% busy. A stop
  causes 14 messages, 8 of them relayed, 26 TCP segments on all machines, and a quarter of a Raft entry.
- **A commit takes 19 ms, although a sync takes 1.4 ms.** The rest of the 74 ms of a median hop is the grid's schedule. A hop still takes 53 ms at a sixth of the peak load.
- **The first 0.5 s run almost no stop,** and the median program starts after 1.5 s.
- Each job at the default load had 8 to 16 elections without a fault.

### What went wrong

- `record_job.py` took the first job of `job list`, which is the oldest. So only job 1 has traces, of 1,000 programs. The other jobs end where their last result counter
  grew, which for job 1 is within 0.03 s of its recorded end. The script is corrected.
- **The sampler costs more than its own row.** While it asked an idle node for its status ten times a second, that node used 9% of a core in user mode. That matches
  the difference between 672 to 742 µs per stop with it and 476 without. So about 9 of the 20 points of "computing" are probably the answers to the sampler, and the machines
  wait even more than the table says. The wall time without it was within the range of the others.

## 3 billion records on 400 machines

**The question.** Eight machines ran `bench full-size` as fast as the small data set (`0a8c51cc`). Does the import's exchange between all pairs of nodes work with 400, and what bounds the job there?

The build is `e0c93b16`, with a switch for the length of a phase and for the launch order; both had their defaults in the checked runs. [The manual](../../docs/scale.md#400-machines) has the times.
All 1,000,000 results, the 11.7 million touched partitions and the digest of the other records were right. Checking the results took the client 4.5 minutes, while the machines were idle.

| Per stop of the median job | `027f131`, 1.6 million records, another set of machines | Now |
|---|---|---|
| CPU time: the node; the machine (µs) | 476; 1,145 to 1,261 with the sampler | 519; 1,264 |
| Bytes between nodes | 12.4 KB | 12.2 KB |
| Messages; of which relayed | 14; 8 | 14.9; 8.0 |
| Disk reads; writes | | 0.02; 1.07 |
| Bytes: log records; zeros for new segments; the device | | 4.7 KB; 4.1 KB; 12.5 KB |

- **The size of the data no longer matters.** The record files take 27 bytes per record and replica, and stay in the page cache. No merge ran in the 20 jobs, so its effect is not measured.
- **Twice Valkey's speed is missed:** 1.2 times with the full data, and 0.9 with the small set. The machines' CPU time is 3.6 s of the 6.1 s, and 59% of it is outside the node: the tunnel, the kernel and stolen time.
  The gains of [the leader's path](leader-path.md) and [between hosts](cost-between-hosts.md) did not show in the node's CPU time here. No run compared two builds on the same machines, so a regression is not excluded.
- **Slow machines still end the job.** In each of the six jobs with traces, 48 to 100 of the last 100 programs had their homes on four machines, mostly the same ones. Those had lost 7 to 25% of their time to the host where that was sampled, which is below the limit for a handover.
- **Shorter phases gain nothing once the machines are saturated.** With the longest programs first, 8 ms gave 11.64, 7.48 and 7.20 s, 6 ms gave 8.50, 8.33 and 6.45 s, and 4.5 ms gave 13.41, 7.59 and 7.20 s. In file order they gave 8.02, 7.94 and 7.95 s.
  In these twelve jobs the client was slow for an unknown reason: its first launch was acknowledged after 0.4 to 1.1 s and its last after 3.7 to 6.3 s, against 0.2 and 2.4 s before and afterwards. So they decide neither the phase nor the order.
- **Elections:** 0 to 28 per job, 297 during the import and 72 during the digest. The counter includes handovers, which were 4 of the median job's 8.
- **A zone** was cut off gradually, over 7 s, during two jobs. They took 1.2 and 2.1 times the fault-free job before them, and the next three 1.1 to 1.2 times.

## One machine

`343aa611` against `f296131a`, which has the record store, shared inputs and the launch order. Three alternating runs on an idle 32-core VM; no answer was wrong. The changes were not timed by themselves there.

| Case | Before (s) | After (s) | CPU per stop before; after (µs) |
|---|---|---|---|
| `main` | 7.20, 5.84, 5.87 | 4.59, 4.60, 5.02 | 149, 119, 117; 101, 97, 101 |
| `scan` | 2.09, 2.15, 2.02 | 1.74, 2.10, 2.08 | 217, 218, 206; 170, 189, 190 |
| `hot` | 8.48, 6.88, 7.54 | 8.39, 8.83, 7.68 | 166, 137, 145; 146, 144, 135 |
| `lone`, median of a program (ms) | 35, 33, 39 | 34, 35, 38 | |

## Old against new on the same 400 machines

**The question.** Sets of machines differ by more than the changes do. Is the current code faster than `027f131` on one set, and what does the launch order gain by itself?

Two clusters ran side by side, without disk caps, and took the jobs in turn. The hosts were very busy: one node's peers lost 20% of their time. The first three jobs of each were checked.

| Build | Times (s) | CPU per stop: node; machine (µs) | Handovers | New connections |
|---|---|---|---|---|
| `027f131` | 8.61, 8.96, 10.78; 8.88, 8.64, 11.64, 11.15 | 534 to 642; 1,169 to 1,818 | 0 to 12 | 3 to 336 |
| `e0c93b16` | 14.02, 9.96, 11.26; 11.01, 10.01, 20.70, 10.33 | 607 to 732; 1,599 to 1,926 | 70 to 196 | 3,050 to 11,235 |
| The same in file order | 10.62, 15.38, 13.38, 19.48 | | | |

**The new code was slower.** It sent 6% fewer bytes, in 37% more TCP segments. The counters point to the handling of [slow nodes](slow-nodes.md): many nodes withdrew as relays, a message
without a remaining relay opened a direct connection, and handovers repeated thousands of offers.

**The next question.** Which of the two reactions costs the time, and does either gain? It needs the real hosts' stolen time and the grid of three dimensions, so it needs 400 machines again.

Five clusters ran side by side on another set, whose hosts were busier still, with a switch in `e0c93b16`. Three jobs each, in turn; the answers were not checked.

| Reaction to a slow node | Times (s) | Median program (s) |
|---|---|---|
| `027f131` | 11.95, 15.53, 15.25 | 3.0, 4.4, 4.2 |
| It hands over, and withdraws as a relay | 9.36, 13.59, 14.90 | 4.2, 4.8, 4.4 |
| **It hands over, and keeps relaying** | 10.15, 11.17, 10.28 | 3.8, 4.2, 3.7 |
| None | 20.17, 13.96, 16.22 | 4.8, 4.5, 4.7 |
| None, and no failure domains | 21.00, 24.68, 32.41 | 4.6, 5.1, 5.0 |

So handovers gain, and withdrawals lose. Stolen time caused 141 of 156 verdicts in the run with 3 billion records, and is now no reason to withdraw; the other causes still are. That exact rule has not run on 400 machines.

**Unexplained:** without any reaction, the new code was slower than `027f131` in two of three turns, and much slower without failure domains. Candidates are the launch order, which puts more programs in flight at once,
links that are a third larger (454 against 345 MB), and 50% more previews. On the earlier set, the launch order was no worse than that of the file.
