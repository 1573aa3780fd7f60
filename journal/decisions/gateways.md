# Gateways

## Problem

On 400 one-core machines the 8-core client of the main job needed 22 CPU-seconds. Its network is a tunnel in which a
packet costs 0.1 to 0.2 ms of CPU time. It sent one request per launch, and polled 1,600 shards one by one.

| A test program sends 1.09 GB to | 16 machines | 100 | 400 |
|---|---|---|---|
| Seconds | 1.9 | 2.8 | 4.2, 4.4; 3.5 in one write each |

A traffic model of the whole job took 6.8, 6.4 and 6.4 s, and 5.8, 5.9 and 5.5 s with one gateway per row of the grid.

## Design

`Request::Forward` asks any node to pass a shard request to another one, through the grid. The client still chooses the
replica and repeats the request, so launches, results and catalog requests need no new rule. A gateway keeps only a
deadline per request. The request counts against the node's quota for clients until it is answered, which bounds memory.

| Question | Choice | Not built, and why |
|---|---|---|
| Which gateway | That of the home's group of consecutive ids, which is one leg away. Another takes the launches if its outstanding bytes would drain 1.5 times as fast. | Always the group's own: machines differ by 2x, and the slowest would set the time. Always the emptiest: each launch crosses a second leg. |
| Batches | Half of the launch window is in transit. The rest waits by shard, and a shard forms its batch at its turn. | Batches per node: at 1,600 shards a batch should already exceed a packet. |
| Results | One long poll per shard, all in common rounds, so that they share packets. A page has 64 KiB; a shard with more is read directly. | A subscription per gateway: it needs cursors, credit and failover in the gateway, to save about 10,000 small messages a second. |
| Lost messages | The node reports every 100 ms that it still has a slow request. | A timeout at the client, which would send a large batch again whenever a disk is slow. |
| A failed gateway | The next node of its group replaces it after 0.5 s of silence, or if it reaches no other node. After three failures a request goes directly. | |
| Stop 0 in the launch's entry | | It saves one of the last program's 42 commits, and the stops 0 of a batch share theirs. |

## Measurements

`main` with uniform partitions on 400 machines at `5d2d4ca`, with a grid of three dimensions; one run each.

| Gateways | Wall time (s) | Last acknowledgement (s) | Client's CPU time (s) |
|---|---|---|---|
| 0 | 7.52 | 4.31 | 18.2 |
| 20 (default) | 6.51 | 2.56 | 10.5 |
| 50 | 6.85 | 2.51 | 12.0 |

With 20, the first acknowledgement came after 0.16 s. In eight other runs the last one came after 2.6 to 3.5 s, against
a limit of about 2.1 s. A gateway sent three times the bytes of the median node. Batching, common rounds and larger TLS
writes were not timed by themselves, and the threshold of 80 hosts is an estimate from the first table.

A fixed timeout failed in an overload. With 140 nodes on one machine at a load average of 150, `main` with 8,000 programs
had over 200 elections, with gateways or without. 2,320 of 23,461 forwarded requests expired, and each expiry could replace
a gateway. The job took 30.1 s, against 21.8 s without gateways (one run each). Now late responses lengthen a gateway's
timeout, and the client keeps a gateway that reaches other nodes. That showed no gain in expiries: 2,894 of 20,425, and
24.9 s against 20.4 s, at a load average of 120 to 140. Gateways cannot pay on one machine, so they are off there.
