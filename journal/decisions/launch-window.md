# The launch window

## Problem

Launches are two thirds of the log's bytes. Each run had its own window of 48 MiB, so 20 concurrent jobs could queue 20 times that, in three copies.
When the disk fell to 0.44 GB/s, syncs took 100 to 400 ms, and a [failover](failover.md) needs several in a row. A fuller queue gains no throughput.

## Options

`bench failover` for 24 to 30 s on otherwise idle 32-vCPU VMs, one run each. The last column lists the failovers that met the slow disk.

| Window | Stops per second | Failovers on the slow disk (ms) |
|---|---|---|
| 48 MiB per run | 155,000 | 917 to 1,797 |
| 48 MiB per client | 175,000 | 838 to 1,066 |
| 16 MiB per client | 166,000 | 456 to 608 |
| 4 to 48 MiB per client, shrinking above a sync time of 30 ms | 152,000 | 640, 652 |
| **The same above 20 ms** | 133,000 | 181 to 630 |

The throughputs mostly show for how long the disk was slow. The last two rows also have the early vote request and the shorter election timeout.

A node returns the duration of its last sync with each acknowledgement. After a slow one the window shrinks by half to all of the acknowledged
bytes, and after a fast one it grows by an eighth of them, so a few slow nodes of many do not shrink it. Separate clients adapt independently. Imports keep a fixed window.

`main` does not pay for it. In alternating runs on a contended host it took 5.92 and 5.53 s with a fixed window, 5.33 and 5.21 s with a threshold of 30 ms,
and 5.55 and 5.14 s with 20 ms.

| Not built | Reason |
|---|---|
| The latency of the acknowledgement as the signal | It is as high on a cluster that is bound by its CPUs, where a smaller window gains nothing. |
| A window at the node | Its unit would be a request of up to 1 MiB, and one per node is already too much for a shared disk. |
| One semaphore for all runs | A run that waits for a stalled shard would hold all of it. Each run is guaranteed an equal part instead. |

## The floor

At first the window could shrink to a twelfth. On 400 nodes of one VM every sync takes over 20 ms, because there are so many, and a smaller window only
makes the batches smaller: `main` took 33.2 and 28.6 s, alternating with 21.8 and 21.2 s before the change. With floors of 50, 110 and 192 MiB it took 20.5,
18.6 and 16.4 s, in that order. Batches depend on the programs per pair of nodes, so the floor is now 4 KiB per pair, and at least 4 MiB. That changes
nothing up to 32 nodes, and from 222 nodes on the window is fixed.

## A side effect

With a smaller window, each job had fewer programs in flight, so its inputs were carried instead of [left at the home](remote-input.md). But
requests share their system calls with those of all jobs, and the rule now counts all of them. In two alternating pairs of `bench failover`, the network
bytes per stop fell from 27.8 and 21.2 KB to 6.7 KB, and the CPU per stop from 147 and 124 µs to 122 and 116 µs.
