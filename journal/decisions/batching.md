# Batching rounds

## Problem

`main` used 22 of 32 vCPUs and was no faster with more threads. A node stepped as soon as one message arrived, so most
writes to a socket carried one or two messages. With inputs [left at the home](remote-input.md), messages are small, and
their system calls and wake-ups took 21 of the I/O threads' 39 µs per stop.

## Design

A node works in rounds. It steps until its round ends, sends one write per peer and lane, and sleeps through the rest of
the round without polling its sockets. A round lasts 5 µs per transfer that the node has in flight, and at most 4 ms. A
stop costs about 50 µs, so the round is a tenth of the time that those transfers need anyway, and a lone program waits
for nothing.

## Measurements

`bench main`, single runs on an idle 32-vCPU VM, seconds and µs of CPU per stop.

| Inputs | Nodes | No rounds | 2 ms | 4 ms | 8 ms |
|---|---|---|---|---|---|
| Carried | 16 | 7.96, 156; 7.02, 134 | | 7.53, 126 | |
| At the home | 16 | 5.42, 111 | | 5.37, 91 | |
| At the home | 30, no I/O threads | | 4.84, 96 | 4.28, 85 | 4.69, 81 |

Rounds save CPU, not time, until there are enough nodes to use the cores that they free. Longer rounds lengthen the tail
of the last programs.

## Threads, nodes and the launch window

`bench main` on 28 nodes, in two passes on one VM whose host was somewhat contended. Each row changes one thing.

| Change | Seconds | µs per stop | Decision |
|---|---|---|---|
| None: one I/O thread for a busy node, 192 MiB of unacknowledged launches | 5.91, 5.76 | 132, 111 | |
| No I/O threads | 4.99, 5.21 | 93, 96 | Taken, if a node has fewer than two cores and leads no hot shard |
| A window of 48 MiB | 5.51, 5.38 | 109, 106 | Taken, at 1.5 MiB per node |
| Both, and 32 nodes | 4.57 | 94 | One node per core is the local default |
| Fat LTO with one codegen unit | 5.59, 6.04 | 109, 112 | No gain |

## A wrong guess

The job was thought to be bound by memory bandwidth. It was also bound by latency: 21 MiB of states in motion per node are
about 4,500 programs in all, each of which waits for a commit. Raising that limit to 51 MiB took `main` with carried inputs
from 7.53 to 6.18 s, and halved the entries and syncs, for 90 MiB more per node. Leaving the inputs at the home puts ten
times as many programs in motion within the old limit, so it stayed.

## One program at a time

Each program of `bench lone` is a new job, so most of its hops reach a node that must first fetch and verify the module.
A node now sends a definition of up to 16 KiB ahead of its first two states of a job, and reuses the last verified module
if the bytes are equal. On a busy machine with 28 nodes, alternating runs took 1.66 and 1.76 ms per hop before, and 1.49
and 1.64 ms after.
