# Transport and the node's threads

## Problem

The main job moves 1.1 million states of 34 KB, and 400 nodes must also fit on one machine. So a message must cost
little CPU, and a connection little memory.

## Frames

A frame is encoded straight into a 256 KiB buffer and decoded straight out of one: one copy and one CRC-32 per side.
A buffer belongs to a connection only while it holds bytes, and otherwise to a pool of the thread. With fixed buffers,
400 peers would need 200 MiB per node.

CPU time to send and receive one 34 KB frame over loopback, both ends on one thread, three runs on a shared machine
(`cargo run --release -p meshvm-transport --example frame_throughput`):

| | 1 frame per write | 8 frames per write |
|---|---|---|
| plain | 12.0, 12.1, 13.1 µs | 7.7, 8.6, 8.8 µs |
| TLS 1.3 (rustls, ring) | 28.3, 30.7, 31.0 µs | 22.5, 25.9, 26.2 µs |

TLS adds about 17 µs per hop, or 19 CPU-seconds per main job.

## Connections

- One connection per direction, peer and lane, opened on first use and closed after 5 to 10 min without use. Two-way
  connections would halve the sockets, but need a tie-break for simultaneous opens; they were not built.
- After a partition, TCP's retransmission backoff can keep a healed link silent for a minute. `TCP_USER_TIMEOUT` ends a
  peer connection after 2 s without an acknowledgement, and each new attempt lasts at most 1.5 s. A timeout is not
  reported to the core as a dead peer; a refusal or a reset is.
- A node binds its port at once but listens only after recovery, so callers are refused and move on.

## Unix sockets on one host

CPU time to write and read one message, in a C loop over 200 connections on a busy machine, two runs:

| | 500 B, µs | 34 KB, µs |
|---|---|---|
| loopback TCP, Reno | 9.6, 10.5 | 19.6, 16.9 |
| Unix socket | 2.6, 2.6 | 8.8, 7.9 |

So a node without credentials also listens on an abstract Unix socket. Both sides require the same user id, which is
stricter than loopback TCP. `ce963fa`, 16 nodes, three alternating rounds on an otherwise idle 32-core VM whose host was
contended in the first two:

| | `--tcp-only` | Unix sockets |
|---|---|---|
| `lone --programs 100`: p50 per hop, ms | 1.22, 1.30, 1.18 | 1.05, 1.16, 1.02 |
| `main`: wall time, s | 8.34, 7.57, 7.31 | 8.14, 7.73, 6.89 |
| `main`: CPU per stop, µs | 164, 141, 140 | 146, 142, 135 |

The gain in `lone` is clear. That in `main` is within the noise. Valkey was measured over TCP.

## Partitions in tests

Firewall rules need privileges, and a proxy per link changes the path under test. So a hidden option names a file of
peers to which messages are dropped. It is off by default because it polls the file every 50 ms.

## Which thread does the socket I/O

The first version always used I/O threads, so each message woke three threads: the sender's I/O thread, the receiver's
I/O thread and the receiver's core. In a VM those wake-ups cost more than the work. Now the core's thread runs the
socket tasks itself, hands them to I/O threads when it uses over 70% of a core for 20 ms, and takes them back below 25%
for 250 ms.

Alternating runs on a 32-core machine that other jobs kept at a load of 45 to 65, so times are inflated:

| | always I/O threads | adaptive |
|---|---|---|
| `lone`, 8 nodes: p50 per hop | 2.05, 1.92 ms | 1.32, 1.40 ms |
| `lone`: CPU per stop | 3.9, 3.7 ms | 2.5, 2.7 ms |
| idle node, new (12 nodes, one run) | 0.81% of a core | 0.47% |
| idle node, just after a job | 1.29% | 1.01% |
| `main`: wall time | 13.1, 11.1 s | 10.1, 12.6, 9.6 s |
| `main`: CPU per stop | 122, 129 µs | 136, 140, 132 µs |
| `main`: largest anonymous memory | 440, 525 MB | 599, 547, 470 MB |

`main` was expected to gain from decoding on the thread that runs the stop. It did not: its nodes are busy and stay
offloaded, and they used about 8% more CPU in these runs, with wall times that overlap. Repeat this on a quiet machine.

Up to four I/O threads, among which tasks migrated, were replaced by one in `3cc14f9`. Seconds and µs per stop on an idle 32-vCPU VM, alternating:

| `meshvm bench` | Up to four | **One** |
|---|---|---|
| `main --nodes 4 --programs 20000` | 5.83, 5.93, 5.69; 85, 81, 77 | 5.48, 5.82, 5.08; 70, 75, 67 |
| The same with `--tls` | 5.72, 5.96, 5.62; 87, 89, 85 | 6.27, 5.97, 5.55; 84, 83, 77 |
| The same with `--tls -- --io-threads 0` | 7.34, 6.77, 6.50; 79, 73, 72 | 6.66, 7.37, 6.78; 75, 82, 71 |
| `hot` | 11.4, 10.0, 11.7; 189, 163, 173 | 10.0, 9.2, 13.3; 164, 153, 169 |

One thread still beats none, by 12% of the wall time.

## Where the CPU goes in `main`

One profile of the first version: core thread 57%, I/O threads 34%, log 4%, checkpoints 4%. Of the total, `send` is 9%,
`recv` 6%, the two user-space copies 4.5%, thread switches about 5%, page faults in I/O threads 3% and CRC-32 2%.

- The machine's default congestion control, BBR, paces even loopback. With Reno a frame costs 13.4 and 14.1 µs instead
  of 14.8 and 14.8 (8 per write: 9.0 and 9.2 instead of 9.8 and 10.8), so loopback sockets select Reno. In `main` and
  `lone` no gain was visible above the noise.
- Sending payloads without the copy could save about 2%, and was not built.

## Allocator

`main`, on the same loaded machine; wall times were 10 to 15 s for all three.

| | CPU per stop, µs | largest anonymous memory, MB | idle node, anonymous MB |
|---|---|---|---|
| mimalloc | 122, 117, 123 | 453, 439, 455 | 17.6 |
| mimalloc without huge pages | 121, 117, 117 | 373, 308, 389 | 2.0 |
| jemalloc | 117 | 385 | not measured |

Huge pages cost memory and saved no time. jemalloc needs `make` to build, for no clear gain. Never returning memory to
the system raised the largest node to 565 MB, also for no clear gain.

Repeated in the three rounds of the Unix socket comparison, at `ce963fa`:

| | Wall time, s | CPU per stop, µs | Peak RSS of all nodes, GB |
|---|---|---|---|
| no huge pages, purge after 1 s (chosen) | 8.14, 7.73, 6.89 | 146, 142, 135 | 3.9, 3.9, 4.0 |
| huge pages | 8.31, 7.70, 6.88 | 146, 137, 133 | 4.5, 4.3, 4.5 |
| purge after 10 s | 8.21, 7.87, 7.13 | 144, 143, 141 | 4.7, 4.8, 4.9 |
| both | 7.35, 7.50, 6.83 | 135, 139, 128 | 5.2, 5.1, 5.4 |

Neither helps alone. Together they save 2 to 8% of the CPU time for a third more memory, so they are not used.
