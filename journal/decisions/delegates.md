# Delegates for hot partitions

## Problem

On 400 one-core machines the hottest partition of `main` has nine times the stops of a median node. Its leader receives and sends
each of those states, and runs each stop twice because of the input. With 40 KB heaps on 64 machines, skew cost 3.5 times.

## Design

[The architecture](../../docs/architecture/placement.md#delegates) has the protocol. A fetch is now its case with one stop, and trial runs
replace the input prefetch. The decisions inside it:

| Decision | Reason |
|---|---|
| One map from key ranges to the sequence as of which they are cached | Whole copies, key grants, deltas and the outdated records of trial runs are then one mechanism. |
| A turn sends batches of 32 KiB, each naming its predecessor | The leader appends while the delegate runs. Grants still never pass between delegates. |
| Grants and batches wake a node within its round, and a turn defers the node's other work for up to 40 ms | The partition stands still meanwhile. A turn's round trip is still 8 to 10 ms between one-core machines. |
| The assignment is broadcast | First only the leader's neighbours knew it. With [phases](routing.md) any neighbour is the last relay, and its path to a delegate can lead through the leader. |
| The assignment names jobs | A 0.15 s job beside a heavy one took 0.7 to 1.8 s in the delegates' queues, and 0.5 to 0.6 s at the leaders. The fix was not timed. |
| Read-mostly partitions get [caches](read-caches.md) instead | The leader logged each of their stops. |

## Measurements

64 one-core machines, 8,000 programs, TLS, seconds, every run. All answers were right. The last three rows are builds without LTO,
with two or three clusters side by side. Runs alternated within a series, and the machines lose up to 25% of their time to other
guests, so only large differences mean anything.

| Series | Core share per delegate | `main`, exponent 1.1 | Without delegates | Uniform | `small-objects`, 1.1 | Uniform | `shared-partition` |
|---|---|---|---|---|---|---|---|
| 1 | 10% | 5.3, 5.8, 4.8, 6.1 | 5.8, 5.7, 4.7 | 3.7 to 3.9 | 5.3 | 3.6 | 22.2; spread 4.6 |
| 2 | 40% | 4.7, 4.5, 5.2 | 6.6, 5.2, 4.8 | | 5.9 | | 10.6 |
| 3 | 40%, a byte at a third of its cost | 6.0, 6.1 | 8.3, 8.4 | 4.2, 4.2 | 7.5, 11.3 | 3.4 | 13.4 |
| 3 | 80%, likewise | 6.8, 6.5 | | | 7.2 | | |

Series 1 and 2 had the [leader balancer](leader-balancing.md), and 3 did not. In series 1 `reference-table` took 3.3 s, against 2.8 s
with its tables spread. The default of 30% lies between series 1 and 2, and was not timed on these machines.

The limit is the serial section: k runs and one round trip per turn. The leaders' grant logs give about 50 µs per run for `main`,
70 µs for `small-objects` and 190 µs for `shared-partition` (series 2). A program waits for about one turn of every delegate at
each visit, so more delegates cost latency, and fewer become the bottleneck themselves.

## Within one host

`hot` on 32 nodes and 32 vCPUs that other work kept at a load average of 55 to 135, single runs of successive builds:

| Programs | With grants | Without |
|---|---|---|
| 50,000 | 66 | 28 |
| 20,000 | 15.2 | 14.0 |
| 50,000 | 92 | 39 |

A byte is cheap there, each grant waits for the scheduler twice, and diverted states escape the congestion control that would
keep most programs from starting. So grants for hot partitions were turned off within one host.

On an idle host that made `hot` a fifth slower than `4107210`: its leader's thread bounded the job while other cores were idle. Grants for
every hot partition made a large one 1.6 times slower. So `8b2f659` grants a partition that can be copied whole, on a node with 4 times the
typical stops, if each node has a core. Seconds on an idle 32-vCPU VM, alternating:

| Case | Without grants | **With them** |
|---|---|---|
| `hot` | 9.36, 10.49, 9.73 | 5.87, 5.49, 5.89 |
| `main` | 4.01, 4.22, 4.27 | 4.25, 4.22, 4.02 |
| `shared-partition` | 8.23, 8.54, 8.67 | 8.69, 8.25, 7.68 |
| `grouped-rows` | 3.41, 3.20, 3.02 | 3.84, 3.88, 3.59 |
| `atomic-counter` | 4.71, 4.74, 5.35 | 4.94, 4.94, 4.60 |

The loss of `grouped-rows` was not traced, and was accepted for the larger gain of `hot`. The second build also gave an I/O thread to every
such node, for the sake of `atomic-counter`. That gained nothing there and was dropped; without it, `hot` took 6.1 to 7.1 s on another VM.

## What failed

- **Versions counted per leader.** A node whose handover fails leads again in the same epoch, and repeated its sequences. The
  simulator found a lost update within 700 seeds. They are now counted per process.
- **Duplicates under overload.** Probes made the leader request states that waited at delegates, and each duplicate voided the rest
  of a batch. Renewals now back off and report duplicates, and a request goes to the delegate before the leader rebuilds a state.
- **Waits for a turn counted as hop latency.** They raised the timeouts of all hops to seconds.
- **Hotness from committed stops alone.** They understate an overload, so assignments lapsed while 70,000 states waited.
- **One flat buffer for a partial copy.** Each insert moved the rest of it, and each turn cloned it. The layer that replaced it was
  not timed by itself.

## Not built

- Diffing and hashing the next state after the grant is returned. That would shorten the serial section for large heaps.
- Within one host, trial runs at the senders with the stop itself at the leader.

## Checks

`meshvm-model` has a counterexample for the absence of each rule (`delegates/`), and `check_planted_bugs.py` has the bugs named
`delegate-*`. A batch during a long stop of the leader has none, because that stop is validated when it ends.

## On 400 machines

Seconds; the two builds ran on different machines. `main` had no control without delegates on either.

| Build | `main` | Uniform | `small-objects` | `hot` |
|---|---|---|---|---|
| `17695ef`: 10% of a core per delegate, with the balancer | 5.32, 4.99, 4.84 | 4.76, 4.94 | 7.68 | 13.9 |
| `f9f2e2d`: 30%, without it | 5.62, 5.02, 5.06, 4.97 | 4.74 | 5.82 | |

`reference-table` took 17.3 s against 4.71 s spread evenly, with 329,000 probed tokens and 40 elections. Delegates ran 488,000 of its stops, and the few
leaders of the tables logged each of them, which is the likely limit.

## Built, but not kept

64 one-core machines, TLS, a build without LTO on top of `c251e99`, seconds. Two clusters shared the machines and alternated, with one seed per
pair; the last four of eight pairs have the same seed. One cluster had the first two changes, each of which affects only its own cases. All answers were right.
No gain exceeded the spread.

| Change | Case | Without | With |
|---|---|---|---|
| A stop that reads nothing recently written needs no grant: the leader checks its reads and repeats its `add` calls | `small-objects`, 8,000 programs, exponent 1.1 | 3.43, 2.58, 2.77, 2.78, 3.04, 2.77, 2.65, 2.88 | 2.44, 2.49, 2.63, 2.44, 2.83, 2.59, 2.54, 3.25 |
| Rendezvous hashing chooses the delegate, so that [predicted parts](run-ahead.md) meet their state | `hot`, 16,000 programs | 7.89, 5.65, 5.03, 5.32, 5.07, 4.81, 5.23, 5.15 | 6.32, 4.63, 5.01, 5.15, 4.99, 4.56, 5.34, 6.10 |
| The same | `main`, 8,000 programs, exponent 1.1 | 2.99, 2.97, 2.77 | 2.71, 3.35, 2.76 |
| A trial run guesses a missing record, to find the next missing keys (on `b9d852a`) | `shared-partition`, 8,000 programs | 6.06 | 6.02 |

- The first change cut about 3,000 grants to at most 14, so grants are not what skew costs `small-objects`. Before images were packed, one pair gave 5.22 and 3.93 s.
- The second cut the trial runs of `main` from 0.73 to 0.56 per delegated stop. Probably most parts leave the home before the partition has its delegates.
- The third halved the trial runs, which are outside the serial section.

With the first two changes, 8,000 programs:

| Case | Skewed | Spread evenly |
|---|---|---|
| `main`, exponent 1.1 | see above | 2.09, 2.17, 2.03 |
| `small-objects`, exponent 0.8 | 1.83, 1.80, 1.83 | 1.51, 1.55, 1.52 |
| `shared-partition`, 1 or 1,024 partitions | 5.43, 4.43, 4.52 | 1.83, 1.84, 1.82 |
| `reference-table`, 4 or 1,024 tables | 2.79, 2.56, 2.56 | 2.55, 2.47, 2.58 |
