# Atomic programs

**Problem.** A program must be able to write on many shards, all or nothing and serializably, without slowing plain
programs and without collapsing under contention.

Wall times below are from a 32-core machine that other builds kept at a load average of 45 to 110, so only ratios of
alternating runs mean anything, and those are noisy. Simulated times are virtual and have no noise.

## The protocol

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| What happens to a wounded attempt? | It is marked as doomed and still comes home. Its result names its participants. | Starting the next attempt at once: two attempts would travel, links would need the attempt in their key, and locks would need a sweep, because the home does not know where an attempt has been. |
| Priority | A Lamport clock, read at the first start | (job, serial, home): a long job would starve every later job, and a home with low serials would wound attempts that are almost finished. |
| Unit of replication | One footprint per stop | One per attempt and partition: a program that returns to a partition n times would log O(n²) bytes. |
| Conflict check | At each access. While a stop has its partition, locks there can only disappear. | At each yield: O(accesses) per slice. |
| A release during a long stop | The stop continues, because what it has accessed does not conflict with the released locks. | Restarting it: thousands of adders would restart it thousands of times. |
| Waking | Each waiter depends on one blocker | Scanning a partition's waiters: quadratic without a bound, and lost wake-ups with one. |
| When do adds commute? | While the value plus the magnitudes of all pending amounts fits in 63 bits | Fixed bounds on the value and the amount: large amounts would queue for no reason. |
| Limit on footprints | 16 MiB per attempt | Per shard: the outcome would depend on the placement. |

## Admission and wounds

3,000 transfers among 16 accounts, launched at once in the simulator on 4 nodes without faults. Each cell has the virtual
seconds and the repeated attempts. A window starts at 4 per home and grows by 1 for each attempt that met no lock.

| Homes | Wound at once, window shrinks by 2 (chosen) | Deferred wounds, shrinks by 2 | Deferred wounds, never shrinks |
|---|---|---|---|
| 2 | 22.0, 364 | 19.2, 123 | 17.1, 1,948 |
| 8 | 16.0, 856 | 14.6, 413 | 15.2, 2,178 |
| 16 | 13.9, 1,279 | 13.9, 814 | 14.7, 2,480 |
| 32 | 14.7, 2,052 | 15.8, 1,670 | |
| 64 | 15.7, 2,992 | 17.0, 2,578 | 17.9, 3,151 |

- *Deferred wounds* (commit "Wound only attempts that wait themselves or block for long") spare a holder that has not
  waited itself for 50 ms. I expected a gain everywhere. They lose 7 to 8% with many homes, which is the usual case and
  the one in which the window cannot help, so they were removed. Alternating real runs could not tell the two apart.
- Shrinking the window saves most of the repeated work with few homes, but costs time with two. Most of the protection
  comes from not growing it, and from waiters that hold nothing.
- The minimum of one program per home is a floor on the concurrency. Real runs with 512 homes did not collapse
  (119 and 185 transfers/s with 4,096 in flight, against a best of 158 and 225). With 128 homes, 50,000 in flight
  reached 0.48, 0.71 and 0.80 of the peak, which was at 16, on a busy machine; attempts per transfer rose from 1.5 to 2.1.
- A window below 1, that is a pause between a home's starts while attempts keep failing, is commit `8821a49`. In three
  alternating pairs on an idle VM, attempts per transfer at 50,000 in flight fell from 2.07 to 2.14 to 1.66 to 1.68. But
  throughput was 591, 576 and 614 per second against 499, 554 and 699, and the ratio to the peak 0.98, 0.76 and 0.88
  against 0.82, 0.85 and 0.91. It was removed.

## Cost without conflicts

A transfer has two stops that do almost nothing, so it is the worst case: to the plain program's launch, three stop
records and result, it adds two footprints and two decisions, each with its transfer and acknowledgement. The CPU ratio
of plain to atomic was 0.56 to 0.64 in 13 of 15 rounds, and 0.45 and 0.71 in the others. The median ratios of throughput in
five runs were 0.59, 0.51, 0.45, 0.53 and, at the lowest load, 0.63. So the goal of 0.6 was not met reliably. That was the first version.

A flat profile had suggested that locks cost only 3%. Profiling the two kinds separately, with call graphs, showed
otherwise. These are the samples that 200,000 atomic transfers added, as a share of all samples of the plain job, from
one profile before and one after on a busy machine. The changes were made together, so only the profile separates them.

| Part | Before | After | Change |
|---|---|---|---|
| Applying entries | 16% | 9% | Footprints stay in a hash map until a checkpoint or an election, instead of the memtable's tree. |
| Lock table, footprint encoding, release | 19% | 9% | The only footprint of a partition stays encoded until something else comes there. |
| Attempt records at the home | 2% | 0% | Only wounded programs read them. |
| The rest, mostly sending, logging and acknowledging the decisions | 49% | 33% | None of its own; the job is shorter. |
| Total | 86% | 51% | |

The median ratios of throughput were then 0.61 and, with the next change, 0.67, 0.78 and 0.67.

A window now grows by 3 per attempt until its first lock wait, which halves the round trips until it is open; its gain
was not measured separately. Not built: one message for all decisions to a node, because a round has about one decision
per peer; and presumed commit, which would keep commit decisions out of the outbox and save an estimated 10 points, but
needs another way to settle a [cut](consistent-export.md).

## Plain stops at a hot lock

`chaos --programs 50000 --nodes 8 --seed 4` ran on long after its last fault. I had blamed the rebuilds of dropped states,
but the cause was starvation. A plain waiter drew its priority from the hot node's Lamport clock and advanced it, and no
message carried that clock to a home. So the waiter was younger than every atomic program yet to start. Now it is the next
in age after the holder, and ignores claims. An import batch, which used to retry until it found no lock, waits likewise.

| On a quiet 32-core machine | After the last fault | Plain programs per 4 s, seconds 16 to 32 | Rebuilds |
|---|---|---|---|
| Before, 1 run | 34.6 s | 469 to 750 | 140,000 |
| After, 2 runs | 21.3 s, 17.6 s | 1,531 to 3,336 | 57,000, 53,000 |

Other changes to the hop lie between the two commits. What remains is mostly the hot partition's capacity: the old
version ran 1,600 plain programs/s once no atomic program was left, which is also the offered load, so the time lost in
faults is never made up. The new one drains at about 1,400/s beside the atomic programs.

Taking turns makes the duration of each lock count, which took further changes. These are seconds for 16,000 plain and 500
atomic programs of that workload without faults, on 8 nodes of a machine at a load average of 30 to 65:

| Version | Seconds | States requested again |
|---|---|---|
| Plain stops starve | 6.4 to 14.1 | 55,000 to 59,000 |
| Turns | 7.5 to 24.3 | 70,000 to 86,000 |
| Atomic stops overtake queued plain ones | 7.3, 20.3 | 81,000, 87,000 |
| Blocked states count against the partition's share | 6.9, 12.6 | 61,000, 62,000 |
| With [remote inputs](remote-input.md) and [batching rounds](batching.md) | 24.7 | 41,000 |
| A stop on a partition with locks fetches its whole input before it waits | 16.7, 18.5 | 59,000, 54,000 |
| No rounds for 500 ms after a lock wait | 7.7, 7.9 | 62,000, 61,000 |
| The plain programs alone | 5.3 | 42,000 |

The noise hides the effect of the third and fourth rows on time. Rounds cost most: a holder pays up to 4 ms for each of its
messages, and a hot record passes one holder at a time.

A client's read had a similar flaw: it waited up to 4 s for the holders at its arrival, and its retry met new ones. It now
asks their homes whether they have committed.

## Failures

- **Starvation with a full inbox**, in 10 of 8,957 seeds. When the lock pool is full, a plain stop that meets a lock is
  dropped and offered again. Such stops then took every free token slot, ahead of the lock's holder, for ever. Tokens of
  atomic programs and of waiters are now never dropped.
- **A convoy of plain stops**, found by `meshvm chaos`. Plain waiters queued behind each other's claims and woke one at a
  time. They take no locks, so their claims now bind only atomic programs.
- **A thundering herd** followed, in a chaos run of 50,000 programs: 142,000 lock waits and 115,000 rebuilds for 62,000
  stops. Each release woke thousands of plain waiters without state, which were rebuilt only to meet the next lock, whose
  holder queued behind them. Now a woken waiter that is blocked again is not requested, and atomic and plain tokens take
  turns. That is not enough: `chaos --programs 50000 --nodes 8 --seed 4` had committed 890,000 stops, with 206,000 lock
  waits and 138,000 rebuilds, and had not finished 70 s after its last round. Half the programs and rounds finished in 25 s.
  The previous section has the cause.
- **The first model was infinite** (29 GB before it was stopped). A holder may overtake a claim on its key, so under an
  unfair scheduler it can be wounded any number of times. In the model only first attempts overtake. With that, one
  workload of three atomic programs still did not finish in 30 s, and was reduced to two.
- **A false alarm of the checker**, in 1 of 70,000 seeds: the VM truncates exception messages, which carried the reads of
  failed programs.

[The simulator](simulator.md#planted-bugs) catches all planted bugs that concern atomic programs.
