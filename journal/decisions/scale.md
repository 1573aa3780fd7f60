# Scale: relays and retry rates

[routing.md](routing.md) has replaced the choice of relays described here. Current figures and the machines are in `docs/scale.md`. Builds changed between the rows below as described, and most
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

## The first large run: 985 machines at 22% of the rate per machine of 10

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

## Where the time goes

We sampled every machine's `/proc/stat` and packet counters once a second, and counted messages by kind. On 10 machines
a stop took 1.68 ms of a machine, of which the nodes had 0.44 ms; the rest was the tunnel, the virtual disk and the
hypervisor. `tiny-state` took 0.64 ms with 2 packets, against 4.5 packets and 40 KB. So a packet costs about 0.2 ms and
a kilobyte about 12 µs. The client (two of its eight cores), TLS handshakes and module requests (0.002 messages per stop
without elections) were minor.

100 machines, 50,000 uniform programs. Each row adds to the one above, and is a single run on a new cluster, with a
second job in brackets. The first row was also the first job on those VMs, which made other runs up to 80% slower, so it
overstates the first gain. "Writes" are socket writes on the transfer lane.

| Change | Wall time | Writes per stop | Packets per stop | Leader queries and answers per stop |
|---|---|---|---|---|
| Start | 55.6 s | 3.8 | 12.4 | 1.34 |
| Deferred acknowledgements; compression | 37.3 s | 2.2 | 7.5 | 0.62 |
| Relays chosen by reported latency; link collection starts no leader search | 31.5 s (23.4 s) | 1.95 (1.74) | 6.4 (5.4) | 0.47 (0.25) |
| A leader query asks one replica | 27.6 s (25.2 s) | 1.69 (1.71) | 5.7 | 0.12 (0.08) |

- **The slowest machine ends the job.** After the second row the median program took 17 s of the 37. In the last 12 s of
  such a run, the median machine was idle for 59% of the time and the busiest for 8%, partly with relaying for others.
  Now each node adds its hop latency to frames that it sends anyway, and senders take the other relay. The idle tail
  shrank from about 10 s to 4 s.
- **Deferral had a side effect.** A deferred question with a deferred answer took longer than the routing timeout, and
  each started a leader search. Now at most one of the two is deferred.
- **Compression gains little here.** The invoices shrink only to two thirds. With relays, alone: 24.7 s, against 34.2
  and 25.2 s without it; 50 KB instead of 75 KB per stop; 641 µs of node CPU instead of 549. It stays on for the bytes.
  On direct connections (10 machines, alternating) it lost: 19.4, 18.2, 19.0 s against 17.8, 17.4, 17.6 s. So only
  relayed messages are compressed. Commit `9cb1c6c` compresses all. A minimum match of 7 bytes was chosen from zstd's
  design, and not compared.
- **Failed: a minimum interval between a node's steps**, to force batches. On 10 machines 0, 10, 25 and 45 ms gave 17.5,
  18.7, 18.8 and 20.0 s. On 100, 30 ms gave 40.3 s against 37.3 s: syncs per stop fell from 0.35 to 0.22, but the tail
  grew.

## Flapping leaders under skew

`main` on 100 machines had twice not ended after about two minutes, when we stopped it. The hot machine's heartbeats were late every
few seconds. Its shards elected new leaders, rebuilt their outboxes, and returned after 2 s: 107 elections in 14 s. The
timeout did not adapt, because only one node was late, which looks like a pause.

| | Wall time |
|---|---|
| `--election-timeout-ms 3000`, as a control | 91.2 s, 4 elections |
| A peer that is late three times in 10 s extends the timeout (chosen) | 94.0 s, 182 elections |

The rule costs a little in `bench failover` (4 nodes, 8 cores; a run with it between two without it). After a pause or a
cut, shards committed again in 473 to 695 ms with it, and in 443 to 655 ms without it.

## The second large run: 750 machines

The machine time allowed no more. The figures are in `docs/scale.md`: 24% of the rate per machine of 10 for the first job,
and 35% for the second. The target of 70% is missed. The machines were idle for 16% and 10% of the time, so the cause is the
cost per stop: packets and syncs that nothing shares, and a relayed input. The first job also opened 259,000 connections and
had 5,800 elections, against 660 in the second. Ten machines got faster meanwhile, by leaving the input at its home.

Not built: one connection per pair of hosts in the grid, which would leave a machine 55 connections instead of 350, at
the price of a local hop at each end; and moving leaders off slow machines.

## Rebuild rate and shard count

The receiver paces its snapshot requests, with one limit for all its downloads. The sender needs no state for it, and a
dead node's replicas go to many receivers at once. A node with 7.5 million records took 46 s at the default and 189 s at 8 MiB/s.

Ten shards per node would give each of ten times as many nodes a leader. It cost 2% on 10 machines and 24% on 100 (one
run each; twice the log entries per stop). So the default stays at four, with which each of those nodes gets a replica.

## Following the operations page on real machines

`node remove` of a dead node stalled, with 48 of 49 replicas left. Its successor had joined first, and balancing had begun
two moves off live nodes. Those waited for the silent node, and held the successor's two slots until the rebuild timeout.
A move now does not wait for a node that is draining or being removed; the removal took 12 s. The simulator had missed it,
probably because its rebuild timeouts are a few seconds.

## Open

The simulator has no relays, and was not run with hundreds of nodes. Asking one replica at a time is therefore tested only
by the runs with faults on many machines.

After a partition had healed, one client could not reach two machines for about 40 s more in the first large run, and one
ended 15 s after the others in the second. A client's request is never relayed.

## The figures before the schedule

One-core machines with 4 nodes each.

Uniform partitions, 500 programs per machine:

| Machines | Programs | Clients | Wall time, each run | Stops per second | Per machine | Ratio to 10 |
|---|---|---|---|---|---|---|
| 10 | 5,000 | 1 | 15.2, 14.9, 16.8 s | 7,400 | 739 | |
| 100 | 50,000 | 1 | 24.7 s | 45,600 | 456 | 62% |
| 750, first job | 375,000 | 8 | 64.7 s | 131,000 | 174 | 24% |
| 750, second job | 375,000 | 8 | 43.0 s | 196,000 | 261 | 35% |
| 750, third job, with faults | 375,000 | 8 | 69.2 s | 122,000 | 162 | 22% |

The first job on new machines is slow at any size: on the 100 it took 45 s, and was not checked. With eight clients,
which started within 8 s, the time is that of the longest. The 750 ran a slightly earlier build, with which 10 machines
did 596 stops per second each; the ratios to that are 29%, 44% and 27%. In the run with faults, two machines were paused
for 3 and 15 s, one lost power and restarted, two were cut off for about 12 s, and one was destroyed. Seven clients
ended within 54 s.

The cores are busy at every size. The rate falls because a stop costs more:

| Per stop | 10 machines | 100 machines | 750, second job | 750, first job |
|---|---|---|---|---|
| Time of a machine, with the tunnel and the hypervisor | 1.3 ms | 2.1 ms | 3.4 ms | 4.8 ms |
| CPU time of the nodes alone | 0.39 ms | 0.64 ms | 1.13 ms | 1.67 ms |
| Packets | about 5 | 5.5 | 8.6 | 12.1 |
| Network bytes | 11,000 | 50,000 | 50,000 | 54,000 |
| Log syncs | 0.14 | 0.15 | 0.47 | 0.59 |

Ten machines leave the input at its home, and relay nothing. Larger clusters carry the input, across the network twice.
On 750 machines, the 500 programs of a machine are spread over 350 connections, so few messages share a packet or a sync.

`main` (50,000 programs, Zipf exponent 0.8, one client) takes 94 s on 100 machines, with latencies of 30 s (p50) and 88 s
(p99). A fiftieth of its stops are on one partition, and so on one core. More machines do not help: the earlier build took
102 s on 985.

With 3,000 nodes, `cluster init` takes 13 s. While a cluster is saturated, `cluster status` can list nodes as not answering.

## Version 0.2.0

`docs/scale.md` has the runs of `5b1ba99`. On 400 and on 8 machines, that build lacked the [delta](large-stores.md#the-delta-which-was-removed). The 990
machines ran `e2819a1`. The run of `shared-partition` on 400 was ended after 45 s, import included, while its answers were being checked.

`6eb3394` had taken 7 to 12 s on one set of 400, which suggested a regression. Builds that alternated on the same machines show none:

| Build | 400 machines, `main` | 100 machines, 16,000 programs, exponent 1.0 |
|---|---|---|
| `58cb790` | | 6.36, 5.13, 5.55 |
| `a680426` | 4.17, 4.35, 5.37 | 6.80, 4.23, 4.43 |
| `5b1ba99` | 4.20, 4.22, 4.11 | 4.72, 4.26, 4.01 |

Earlier figures of this version, on other machines:

| Build | Machines | Job | Seconds |
|---|---|---|---|
| `f9f2e2d` | 400 | `main` | 5.62, 5.02, 5.06, 4.97; Valkey 7.09, 6.63, 7.36, 7.17 with 48 shards, 7.75 with 24 and 6.86 with 32 |
| `f9f2e2d` | 400 | `main` with a pause, cut or power loss every 3 s | 5.88, 5.09, 5.66 |
| `e2819a1` | 100, shared with the largest cluster | `main`; `hot` | 11.9, 18.0; 23.1 |
| `e2819a1` | 10 with 4 nodes each, likewise | 5,000 uniform programs | 17.0, 10.2, 9.4 |
| `e2819a1` | 990 with 4 nodes each | `main`, as the first job | 29.4 |

With `4107210`, three one-core machines with 1.8 GB of memory and 7.5 million records each imported them in 88 s, and ran `main` in 226 s. Anonymous memory stayed below 350 MB.
