# Lost paths and zones

## Problem

At `027f131`, every shard had a leader 0.3 s after a zone of 6 of 18 nodes was stopped, but jobs ran at 0.29 of their speed, and a call took up to 9.3 s. Twelve nodes, which use no relays, ran at 1.15.
A cut between two zones left 0.004 and 0.46, and a call of 29 s. On 400 machines, the loss of a zone made `main` take 13.9 s instead of 4.6, the next job 7.5 s, and `meshvm bench` 79 s instead of 17.

The causes:

- Where zones alternate by id, a third of all relays was in the lost zone, whatever the two ends of a message.
- Probes and detours waited for multiples of the hop latency. That includes the queues of stops, and the repeated offers raised it further.
- A new client tried the dead preferred leaders and gateways first.
- A status query waited for its whole timeout, 30 s in the benchmark, for 128 nodes at a time.

## Design

[The manual](../../docs/architecture/routing.md#detours) has the rules. These were the choices:

| Question | Chosen | Rejected, and why |
|---|---|---|
| How do relays stay in the domains of the two ends? | The grid is ordered by domain. On 400 nodes in three zones, under 2% of the relays are elsewhere without the schedule. The clients' gateway groups follow that order. | Preferring a dimension by domain costs up to a cycle of the schedule. So it only breaks ties. Padding each domain to whole planes leaves holes, which the broadcast cannot cross. |
| How does a sender learn of a lost relay that is not its neighbour? | From the election of that node's shards, which is broadcast anyway, and from the neighbours' reports. It computes from coordinates which transfers may have passed it. | A broadcast per lost channel would be thousands in the loss of a zone. Relays that keep copies were [rejected earlier](routing.md#faults). |
| What does a detour wait for? | Four times the mean delay of a pong, and at least the former minimum. | The minimum alone would turn an overload into detours. |
| How does a new client avoid dead nodes? | It gets the current leaders with the map. | The map marks a node as dead only after 60 s, and never in an outage. |

## Measured

Debug builds on a 32-core machine with a load average of 50 to 140 from other work. The baseline's own calls took up to 1.4 to 3.3 s there, so these runs cannot show whether calls stay below 2 s. One run each,
and the changes were not timed by themselves.

| Case | Before | After |
|---|---|---|
| A zone of 18 nodes is stopped, three rounds: the worst round; the median; the longest call | 0.08; 0.69; 14.2 s | 0.56; 0.67; 2.4 s |
| Two zones of nine nodes are cut off from each other: the first 5 s; the next 20 s | See above | 1.04; 0.91 |
| A zone is away for 2 s of every 6 s | 0.79, 0.60 on a quieter machine | 0.52 |
| A zone loses 5% of its packets | 0.68, 0.74 on a quieter machine | 0.75 |
| `bench main` with 1,500 programs on 18 nodes: the job without a fault; while a zone loses power; the next job | 7.9; 16.7; 3.2 s | 8.4; 8.1; 3.5 s |
| The same: the whole command | 10.0; 48.4; 7.7 s | 10.7; 10.4; 5.9 s |

The first job of each cluster was a cold one, so it is a weak baseline for the other two. A second run of the network faults passed too, but the machine's other load fell during it, so its ratios of 1.1 to 3.2 mean nothing.

In the simulator, a job on 48 nodes took 439 ms without a fault, 859 ms when a zone was paused during it, and 559 ms when the zone had been paused before.
With the changes to the relays alone, 150 nodes took 459, 1,736 and 1,377 ms. A cut between two zones lengthened a job on 18 nodes from 598 to 932 ms.

## What failed

- A detour through the third zone first returned to the grid, which led it back into the cut. That job took 3.3 s. The node in the third zone is now the last relay, and a relay reports a lost channel.
- The client's early detour first made the recovery from a complete partition slower, because the follower's connection was in TCP's backoff too. It was then tried only at a node's first silence (until [B1205](../bugs/B1205-one-detour-per-request.md)), and replaces silent connections meanwhile.

## Load or cause

Later runs, again with debug builds beside other work, also sampled the nodes' CPU time and their wait for a CPU. All answers were correct.

| Scenario | Load average | Result | Longest call; in the baseline |
|---|---|---|---|
| A zone of 18 nodes is stopped, nine rounds | 95 to 187 | Median 0.47 | 3.5 s; 1.8 s |
| The same | 227 to 146 | Median 0.93 | 5.1 s; 2.7 s |
| The same with 12 nodes, which use no relays | From 146 | Median 0.49 | 3.1 s; 1.1 s |
| Two zones are cut off from each other: the first 5 s; the next 20 s | 106 | 0.77; 0.87 | 1.8 s; 0.7 s |
| A zone is away for 2 s of every 6 s | 106 | 0.59 | 4.2 s; 0.7 s |
| The same two faults | 104 to about 290 | 0.11, 0.21; 0.31 | 38 s, 17 s; 8.7 s |
| The same two faults, after B980 | 56 to 64 | 1.01, 1.20; 0.59 | 1.7 s, 3.8 s; 0.8 s |

The 18 nodes got 1.4 to 3.5 cores, while 10 to 21 of their threads waited for one. The kernel shares the machine by threads, so a stopped zone also took away about a quarter of the cluster's CPU time. The control without relays is as slow
as the first run. So these runs show neither a remaining cause nor that the targets are met. The last run failed its bar with 0.35 under packet loss, but had only 0.51 in the fault-free phase after that; the first had 0.75 and 0.72.

## Open

While a zone is away for 2 s of every 6 s, calls to the nodes of that zone must wait 2 s, and TCP's next retransmission comes after 3 s. Calls of up to 12.7 s were not traced. Their probable cause is
[fixed](../bugs/B980-silent-client-connections.md). [The quiet runs](scenarios-0-3-0.md) have the later figures.
