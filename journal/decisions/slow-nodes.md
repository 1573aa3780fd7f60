# Slow nodes: a comparison instead of thresholds

## Problem

At `027f131`, one slow node of nine kept its four leaderships, and `cluster status` said "healthy". On six cores, the throughput fell to 0.32 and 0.39 of the baseline while the node
ran 20% of the time, and to 0.86, 0.36 and 0.07 with syncs of 7.5, 50 and 200 ms instead of 1.5. Killing the node gave 1.14. The thresholds were absolute: 2 s of lag for 10 s.

The same happens without a fault [on 400 VMs](time-account.md). In 25 jobs, the last programs always had their homes on the same 2 to 4 machines, which lost 55 to 85% of their
time to their hosts during a job, and none when idle. The median machine lost 2%, the 90th percentile 23% and the 97th 43%. Each job also had 8 to 16 elections.

## Design

[The manual](../../docs/architecture/replication.md#slow-nodes) has the rules. These were the choices:

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is the loop delay? | The driver subtracts sleep and four times the CPU time from each round, and the core takes the mean wait of a random instant. | The lateness of the heartbeat timer locks in phase with a periodic throttle, and includes the node's own long steps, so a hot shard would chase itself round its replicas. Reasoned, not run. |
| Which sync time? | The log writer's. | The core's view includes its busy rounds. |
| Short slices of stolen time | The share of steal in `/proc/stat`. The thresholds of 40% and 25% select about 3% and 10% of those 400 VMs. The second one, for relays, [cost time](time-account.md#old-against-new-on-the-same-400-machines) and was removed. | The loop delay alone: slices of 10 ms for half of the time give only 2.5 ms. |
| How do estimates travel? | A node with a high estimate queries its peers on the bypass lane. | In heartbeats, they would wait behind the very backlog that they report. |
| Who may hand over at once? | A node must be worse than both of two peers, or three of four, and a peer that has handed over counts as worst. | One failure domain at a time in the whole cluster, as first planned. The slow VMs are in all three domains, so two thirds of them would keep their shards, and the metadata shard would have to decide. |
| When does a node return? | 60 s after its last symptom, and four times later with each relapse. | When its estimate is good again: an idle VM has no stolen time. |
| False elections | Recurring interruptions lengthen the timeouts of the node and its peers. | A longer base timeout slows every failover. The earlier rules reacted only after late heartbeats, which keepalives mostly hide until the first long gap. |

## Measured

Debug builds on a 32-core machine with a load average of 70 to 140 from other work, so the baseline itself varied by a factor of two or more. One run each unless two are given.

| One of nine nodes, 15 to 30 s after the fault | Without the estimate | With it |
|---|---|---|
| Runs 20% of the time | 0.15 | 0.74, 0.65 |
| Syncs of 7.5 ms | 0.56 | 0.96, 0.70 |
| Syncs of 50 ms | 0.51 | 0.97, 0.88 |
| Syncs of 200 ms | 0.22 | 1.15, 0.65 |
| Is killed, as a control | 1.25 | 1.17, 0.56 |

The second run missed the target of 0.7. The slow node led nothing in it either, and its control was lower still, which points to the other load. [A quiet machine](scenarios-0-3-0.md) later gave at least 0.80.

In the simulator, a job on 18 nodes took 276 ms without a fault, 266 ms beside a node that runs 20% of the time, and 272 ms beside syncs of 200 ms, once the verdict was in effect.

With all nine nodes stopped at random for half of the time, for 60 ms on average and at most 450 ms, 20 s of load had 18 elections before, of which 7 were handovers. Now they had none, and no node was named.
Sixteen nodes on four cores had no election in `bench main` either before or after (two runs each), so that run shows nothing.

The rule for stolen time ran only with injected measurements. Nothing was repeated on 400 machines.

## What failed

- The first rule for late commits compared finished bytes, and took a hot shard for a slow link ([B398](../bugs/B398-hot-shard-leaders-resign.md)).
- An idle node that was stopped for 135 ms of every 150 ms was not detected, because it had meant to sleep for 100 ms of each stop. Without load it delays nobody, so that stays. The chaos test stops it for 180 ms.
