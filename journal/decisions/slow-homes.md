# Slow homes and slow relays on 400 machines

## Problem

90% of the main job's programs ended after 4.3 s, and the job after 6.1 s ([the time account](time-account.md)). The last programs had their homes on a few
saturated machines. Each hop needs a part of the input from the home, so theirs took 200 to 500 ms instead of 75. Another 4 to 5% of all hops took over 240 ms,
which pointed to those machines as relays.

## Method

The slow machines are the few percent whose hosts the job itself overloads, and a grid of three dimensions needs over 144 nodes. Neither exists in a smaller cluster, so each of the three
questions below had a run on 400 one-core machines with TLS and uncapped disks. **Each run had another set of machines, so only the rows of one table compare.**

The job is `main` with exponent 0.6, whose hottest partition has the same share of the stops as at full size. A build with switches took the variants in turn, on the same inputs, and those answers
were not checked. Variants with lasting state had clusters of their own on the same machines. Times are seconds.

## First question: does it help to carry late inputs, to choose relays by their delay, or to have more dimensions?

A stop whose part is late requests the whole input from a follower of the home, and its program carries that from then on. The timeout is a multiple of the hop latency.

| Variant | Times | KB per stop |
|---|---|---|
| `027f131` | 6.26, 8.77, 9.48, 11.94 | 13.4 |
| Before | 5.71, 6.09, 5.98, 18.05 | 13.3 |
| Carrying after 1.5 latencies | 8.29, 9.32, 8.09, 7.19 | 31 |
| **Relays by delay** | 4.46, 7.58, 6.52, 5.00 | 13.2 |
| Both | 4.94, 6.79, 6.04, 5.94 | 22 |
| Both, carrying after 2.5 latencies | 5.48, 5.23, 5.37, 5.43 | 14.1 |
| Both with 2 latencies, and handovers from 20% of stolen time instead of 40% | 6.04, 5.76, 6.98, 4.89 | 19 |
| Both with 2 latencies on 4 dimensions: phases of 8 ms | 4.90, 5.34, 7.91, 5.09 | 17 |
| The same, 6 ms; 4.5 ms | 6.19, 5.99, 6.98, 6.02; 5.74, 5.47, 5.85, 5.31 | 25; 20 |
| 5 dimensions, 5 ms | 7.02, 7.49, 7.65, 7.43 | 31 |

The suspected regression against `027f131` did not recur. Single waits vary too much to tell a slow home from an unlucky hop: at 1.5 latencies, a fifth of all programs carried their inputs.
More dimensions gained nothing, against an estimate of 20%; their longer waits also made more programs carry.

## Second question: does it help to move a slow home's runs, or to work twice per phase?

97% of the programs now ended after 4.0 s, and the last ones still had two or three homes. A pong reports its sender's mean round trip. A home whose own is 1.5 times that
passes its [runs ahead](run-ahead.md) to that neighbour, which costs one input per program instead of one per hop.

A hop on 9 idle machines took 48 ms where the schedule allows 32. A node read its sockets only at the start of a phase, so the commit record's sync missed the third phase. On 400 machines, that left a hop
no slack, and any late packet cost a cycle. With a second round 2.5 ms before the end of each phase, the 9 machines took 1.80, 1.81 and 1.70 s against 1.94, 1.95 and 1.86.

Each row adds to the one above, down to the bold one. The client's machine was often slow: its last launch was acknowledged after 2.0 to 7.7 s.

| Variant | Times | Median program |
|---|---|---|
| Relays by delay, and carrying | 5.74, 4.94, 5.63, 3.90, 4.55 | 1.80 to 1.92 |
| Moving runs | 4.55, 4.19, 4.54, 3.87, 4.35 | 1.82 to 1.88 |
| A stop that waits for a part takes a prediction that arrives first | 4.66, 4.10, 4.23, 4.00, 4.69 | 1.76 to 1.88 |
| A second round, 2.5 ms before the end | 5.06, 3.54, 3.88, 4.98, 4.33 | 1.72 to 1.87 |
| **A second round in the middle** | 4.33, 3.83, 3.86, 3.92, 4.28 | 1.72 to 1.85 |
| With 2.5 ms: without the earlier predictions | 4.60, 4.38, 4.34, 4.93, 4.95 | 1.83 to 1.86 |
| Moving from 1.2 times the neighbour's round trip | 4.36, 4.97, 4.21, 4.25, 4.26 | 1.72 to 1.89 |
| Without carrying | 4.06, 7.06, 4.47, 5.57, 4.80 | 1.71 to 2.18 |
| 50 gateways instead of 20 | 3.78, 7.97, 5.19, 4.79, 4.08 | 1.65 to 1.76 |
| Phases of 6.5 ms; of 10 ms | 4.63, 5.21, 4.70, 4.04, 4.08; 4.48, 5.95, 4.66, 4.25, 4.25 | 1.54 to 1.84; 1.96 to 2.06 |

With a fast client, 97% of the programs ended after 3.0 to 3.6 s, and the median hop took 55 to 64 ms. The last homes were gateways, or led up to three times their share of the shards because their peers
had handed over. Their pongs were timely, and their stops had a backlog.

## Third question: do the queue's delay, earlier repetitions and handovers help?

The reported delay now includes the wait of a run for the node's thread. Hops of 1.2 s pointed to paused relays, so a node also repeated the offers that may have passed a relay which was silent for 250 ms.
The hosts were busier: 67 of the 400 nodes had handed their shards over.

| Variant | Times |
|---|---|
| All of it, with 50 gateways | 5.37, 4.95, 4.83, 5.98 |
| 20 gateways | 4.86, 5.22, 5.36, 5.91, 5.78 |
| 100 gateways, and moving from 1.3 times | 6.05, 6.47, 6.74, 8.60 |
| Without the queue's delay | 4.62, 5.44, 6.02, 5.82, 6.77 |
| **Without the earlier repetitions** | 4.50, 4.45, 5.29, 4.83, 5.32 |
| **Without carrying** | 4.77, 4.81, 5.36, 5.30 |
| Without relays by delay | 5.74, 5.66, 6.80, 7.59 |
| Handovers from 65% of stolen time; never | 5.75, 5.07, 5.77, 5.46, 6.00; 6.14, 7.20, 6.55, 6.63 |
| Phases of 7 ms | 5.10, 5.34, 5.91, 5.85 |

Then `bench main` of the first row took 4.80, 5.68 and 7.37 s with no wrong answer, and Valkey 7.60, 7.25 and 7.04 s.

## Decision

Relays by delay, moving runs, earlier predictions, the second round and 50 gateways stay. The gains of the gateways and of the earlier predictions are within the spread.

Two reactions were removed. The commit "Work twice per phase, and repeat what a paused relay holds sooner" has both.

- **Carrying** gains nothing once runs move, and costs 1 to 2 KB per stop.
- **Earlier repetitions** send 6,000 to 30,000 probes per job instead of about 2,500, because slow relays are often silent for 250 ms. So a paused relay that leads no shard still delays its messages by over 1 s.

## What bounds the job now

The client's link needs 2.1 to 2.5 s, and the shortest programs 0.5 s after that. Reading the inputs before the first launch takes 0.2 s, and ending the job 0.15 s. So the limit is about 3 s, which is twice Valkey's speed only if no
machine is slow. In all three sets, some were: the job overloads the hosts, and then follows its total CPU time, over half of which is the network's tunnel.
