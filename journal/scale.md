# Scale: relays and retry rates

Current figures and the machines are in `docs/scale.md`. Builds changed between the rows below as described, and most
rows are single runs, not alternated: machine time was limited.

## Problem

Programs hop between all pairs of nodes. At 400 nodes a job opens 160,000 connections and sends 7 hops over each. At
4,000 it would open about one per hop. And every timeout was a constant, so the retries that reach a slow node grew
with the number of nodes.

## Congestion collapse at 100 machines

The first run (400 nodes, direct connections, 50,000 uniform programs) had not ended when we stopped its client after
about a minute, and the cluster did not recover. Four machines answered nothing, with their core spent on incoming
packets, and 64 shards had no leader. The cluster was sending 140,000 messages per second and committing 90 stops per
second. The silence of a machine caused leader queries to all three replicas, probes, and new handshakes after
`TCP_USER_TIMEOUT`, from all 400 nodes, which kept it silent.

We guessed that relays alone would cure this. They did not: the same job again stalled, now with three nodes silent, the
three replicas of the same shards. A limit of 6 leader queries per node and round was already in both builds.

What ended it, all in one step, so their separate gains are not known:

- The routing timeout has a floor of 1.25 ms per node, up to 1 s. The adaptive part was not enough, because it learns
  only from acknowledgements, and decays exactly when none arrive.
- The interval between leader queries grows with the silence.
- Reconnection delays and the acknowledgement timeout of the transfer lane grow with the node count, up to tenfold.

The cost is that senders in a large cluster find a new leader later: after 0.5 s at 400 nodes, and 1 s from 800.

## Direct connections or relays

| Cluster | Routing | Wall time | Connections opened | Messages per stop | Network bytes per stop |
|---|---|---|---|---|---|
| 100 machines, 400 nodes | direct, first job | 78.9 s | 159,567 | 7.0 | 44,000 |
| | direct, second and third job | 55.0, 38.4 s | 149, 0 | 6.4, 4.4 | 44,000, 42,000 |
| | relays, first job | 35.7 s | 15,693 | 6.4 | 76,000 |
| 8 cores, 400 nodes | direct | 51.8 s | 159,644 | 3.4 | 41,000 |
| | relays (a later build) | 55.1 s | 18,432 | 5.9 | 70,000 |
| 8 cores, 100 nodes | direct | 7.8, 7.6, 8.4 s | 9,900 | 2.2 | 40,000 |
| | relays | 8.2 s | 6,450 | 3.3 | 59,000 |
| 985 machines, 3,940 nodes | relays, first job | 75 s | 486,615 | 11.5 | 84,000 |

Relays cost about 5% on loopback and halve the first job between machines, so they start above 128 nodes. Both stay in
the code, behind `--relay-threshold`. Direct connections were not tried at 3,940 nodes.

Not built:

- Multiplexing per host crosses the network once, but at 1,000 hosts leaves each machine thousands of connections that
  carry a few messages each.
- Datagrams need their own encryption, fragmentation and congestion control.

A relay is not trusted with anything: a message that it loses is repeated by the custody protocol. Pings exist because
a paused relay keeps its connections open. The two relays take turns because a ping does not test the second leg.

## The client

- A result poll waited 250 ms at every shard, which would be 63,000 empty polls per second at 15,760 shards. The wait now
  grows with the shard count. This was changed from the arithmetic, before any run.
- Probes for a new leader are sent only while the presumed leader answers nothing, and at most one per millisecond.
- `cluster status` opened 3,940 connections at once, and 3,853 and 3,937 of the nodes timed out. With at most 128
  handshakes at a time all answered, in 14 s.

## Why 985 machines reach 22% of the rate per machine of 10

The target was 70%. The table is measured, and the causes below it are inferred, not isolated.

| Per stop | 10 machines | 100 machines | 985 machines |
|---|---|---|---|
| Messages | 2.2 | 6.4 | 11.5 |
| Network bytes | 40,000 | 76,000 | 84,000 |
| Node CPU, without the tunnel | 0.34 ms | 0.74 ms | 1.53 ms |
| Elections per 1,000 stops | 0.1 to 0.3 (an earlier build) | 0.2 | 1.0 |

- Every state crosses the tunnel twice, and the tunnel costs more than the node. This alone allows about 50%.
- Nothing shares a message any more. At 10 machines one acknowledgement covers several hops.
- Slow machines probably set the end. The median program took 25 s of the 75, and clients that started 25 s late ended at the
  same time as the others. Saturated machines lose their leaderships, which adds load to their neighbours.
- Link collection asks 16 homes per node and second, through relays, for minutes after a job.

Worth trying next: start programs by measured hop latency instead of by free memory, so that queues stay short enough for
heartbeats; move leaders away from slow machines; spread the finished serials along the grid instead of asking each
home.

## Open

In the run with more data than memory, a node's anonymous memory reached 642 MB against a budget of 537 MB. Which pool
or buffer exceeded its share was not determined. The simulator was not run with hundreds of nodes.

After a partition had healed, one client could not reach two machines for about 40 s more. Their nodes led shards, so
the client waited: a client's request is never relayed.
