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

- One connection per direction, peer and lane, opened on first use and closed after 30 to 60 s without use. Two-way
  connections would halve the sockets, but need a tie-break for simultaneous opens; they were not built.
- After a partition, TCP's retransmission backoff can keep a healed link silent for a minute. `TCP_USER_TIMEOUT` ends a
  peer connection after 2 s without an acknowledgement, and each new attempt lasts at most 1.5 s. A timeout is not
  reported to the core as a dead peer; a refusal or a reset is.
- A node binds its port at once but listens only after recovery, so callers are refused and move on.

## Partitions in tests

Firewall rules need privileges, and a proxy per link changes the path under test. So a hidden option names a file of
peers to which messages are dropped. It is off by default because it polls the file every 50 ms.
