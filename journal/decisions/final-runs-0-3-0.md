# The last runs on many machines before release 0.3.0

Each run had another set of shared one-core machines, so only the figures of one run compare. The runs on 400 machines had TLS, three failure domains, disks of 3,000 IOPS and 125 MiB/s, and an 8-core client.
Times are seconds. meshvm's answers were checked, and were right, unless the text says otherwise. Valkey's were not checked. Nine or ten machines tried the scripts before the first and the third run.

## 1. Against `027f131` and Valkey, and under faults

**The question.** Is this release faster than both on one set of 400 machines? Are the answers right after a real power loss of all of them, and with a zone cut off? One machine cannot drop the unsynced writes of 400 disks, and has no grid of three dimensions.

The build is `0d3c6722`. The three systems took turns.

| | This code | `027f131` | Valkey |
|---|---|---|---|
| `main` | 3.83, 4.85, 4.40 | 5.46, 5.36, 5.30 | 7.70, 7.45, 9.74 |
| Last launch acknowledged | 2.11, 2.52, 2.73 | 2.77, 2.70, 3.06 | |
| Node CPU per stop (µs) | 326, 387, 352 | 387, 375, 378 | |
| Bytes per stop (KB) | 12.0, 12.1, 12.0 | 12.4, 12.3, 12.2 | |
| 20 programs, p50 (ms) | 267, 242, 252 | 272, 268, 243 | |

Then 18 consecutive jobs ran on 400 million records.

| Jobs | Times |
|---|---|
| Without a fault | 5.64, 5.11, 4.62, 4.61 |
| A zone of 133 machines is cut off during the first | 7.38, 5.68, 5.30, 5.24, 5.69 |
| It returns during the first | 7.04, 6.26, 4.79, 4.77, 4.79 |
| All 400 machines lose power during the first, and restart 3 s later | 16.46, 4.49, 5.00, 4.63 |

No operator was needed. The cut lasted 45 s, so no replica was rebuilt.

## 2. Growth from 4 to 32 machines

**The question.** Does a cluster that has grown under load run `main` as fast as one that was founded with 32 nodes? On one machine, new nodes bring no cores and no disks.

The cluster had 30 million records, and ran jobs of 1,000 programs throughout. The founded cluster ran on the same machines, without those records. The disks were not capped.

| | `347d1e46` | `55bd34f2` |
|---|---|---|
| Jobs on 4 nodes | 2.8 to 3.1 | 2.8 to 3.4 |
| The job during the 28 joins | 6.6 | 7.5 |
| Jobs on 32 nodes and 16 shards | No interval | 1.5 to 2.0 |
| Jobs during the copy | 2.6 to 4.3 | 2.6 to 4.8, median 3.8 |
| Jobs after the switch | 4.6 to 5.2 while the old records were deleted, then 1.5 to 2.4 | 1.9 to 2.6 |
| Copy; freeze | 48; 0.48 | 52; 0.10 |
| `main` on the grown cluster | 15.49, 10.45, 9.64 (16,000 programs) | 5.15, 5.24, 4.90 (8,000 programs) |
| `main` on the founded one | 6.30, 9.97, 8.58 | 3.42, 3.84, 4.34 |

**The target of 1.2 times is missed:** the medians give 1.22 and 1.34. In the second run, the grown cluster took 15% more CPU time per stop, which was not traced.
During the copy, jobs kept 0.8 of their speed on 4 nodes, but only 0.45 of that just before the copy, so the target of 0.7 depends on the baseline.

## 3. Bulk operations on 400 machines

**The question.** How long do the bulk operations take with 3 billion records and 1,600 shards?

The build is `a9771631`. The object store was SeaweedFS on 21 further machines with 44 cores. 204 of the 400 nodes found themselves slow at some time, against 134 in the first run.

- The 20 jobs beside an import took 6.55, 7.27, 8.28, 6.51, 5.96, 6.36, 6.55, 5.83, 5.62, 5.30, 5.66, 5.66, 5.69, 6.02, 7.92, 6.28, 6.19, 6.71, 6.43 and 6.62: **a median of 6.32.**
- The generated import took 111. The backup took 153, with 5.6 of CPU time per node, and the next one 14.4, with 1.5. At 27 bytes per record, the store took about 0.5 GB/s.
- **The export failed,** because an upload through one of the store's gateways timed out three times. So neither the restore nor the import of Parquet files ran.
- The benchmark then ended without its report ([B1245](../bugs/B1245-failed-bulk-operation-discards-the-benchmark-report.md)). The digest of all records had matched, but the verdict on the results was lost.

## 4. The release's main job

**The question.** The third run's jobs were slower than the first's. Was that the code or the machines?

The build is `3d798322`. [The manual](../../docs/scale.md#400-machines) has the times: the median is 4.33, so it was the machines. `main` took 278 to 307 µs per stop, and its last launch was acknowledged after 1.4 to 1.7.
That client's link was faster than in the first run, which helped Valkey more than meshvm: the ratio is 1.44, against 1.75.

**Twice Valkey's speed is missed.** Here the job ended 2.0 to 2.6 after its last launch, and its median program took 1.8 to 1.9. So the bound is the latency of the longest programs' 40 hops, on the slowest machines.
[Slow homes](slow-homes.md) has what was tried against that. The inputs are random characters, which the client already sends at nearly their entropy.

## 5. The sweep

**The question.** On 6 machines, a fifth of the load per node took 15.5 after [the change to one commit](sweeps.md), which predicts 78. Why did 400 machines take 243, where an earlier set took 185 before that change?

On 400 machines, a node used 54 of CPU time on average, against 59 before. On 32 machines with half the load per node, `55bd34f2` took 60 and 33 per node. There the nodes used 70 to 80% of their cores while they had programs left.
Most had finished after 30 to 45, and the sweep waited for one node. A shard's partitions run only on its leader, so the slowest node decides.

On 400 machines, slow nodes also hand their shards to their few neighbours: that sweep had 494 elections. That is the probable cause, but the nodes were not sampled there, and the two builds never ran on one set. **So a regression is not excluded.**
