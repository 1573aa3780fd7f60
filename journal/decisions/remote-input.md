# Leaving the input at the home

## Problem

Nine tenths of a state in `main` are its launch input, of which a stop reads 32 bytes. Carrying it sends 40 GB, which
alone takes 2.4 s on one machine ([roofline](cpu-per-stop.md)) and far longer on a real network. The offset depends on the
records that the stop reads, so it cannot be prefetched.

## Design

The input is immutable and committed at the home shard, so a program may travel as its image alone
(`leader/remote_input.rs`). A stop that reads a missing range is abandoned without effect and without gas, requests the
range, and runs again. It holds no partition meanwhile. Suspending the stop instead would hold a hot partition for a
round trip.

| Rule | Reason |
|---|---|
| An input stays at home if it is larger than the cost of a request: 64 KiB, falling to 8 KiB as all jobs together reach 4 programs per pair of nodes | Two unbatched messages cost as much as 64 KB ([placement](placement.md)). Requests share system calls only when several programs use each link. |
| A stop requests the whole input if it misses over a quarter of it or an eighth part, or if its requests and repeated gas outweigh it | The program then carries its input to the end, so the choice never bounces. |
| A state keeps up to 16 parts of at most 1 KiB that its last stop read, while [parts are reused](cpu-per-stop.md) | A program that reads `request["x"]` at every stop would otherwise request the keys of `request` every time. |
| While a state waits for a congested partition, its custodian runs the stop on a sample of that partition, at most 1 s old, and requests the missing part (since replaced by the trial runs of [delegates](delegates.md)) | The hot leader then runs the stop once instead of twice. |
| A job starts no programs on a node that holds 64 MiB of its inputs | Otherwise requests would read and unpack inputs from the log. Another job's programs carry theirs when the node's 128 MiB are full. |

Atomic programs and `--placement move` or `fetch` always carry the input.

## First attempt: no gain

Commit `575e81a` sent a sixth of the bytes, and was reverted.

| Case, 16 nodes | Input at the home | Input carried |
|---|---|---|
| `main`: network bytes and messages per stop | 6.1 KB, 3.0 | 37.9 KB, 1.2 |
| `main`, on a contended host | 8.18 and 7.61 s; 154 and 134 µs | 8.29 and 7.97 s; 149 and 141 µs |
| `hot` | 10.55 s, 191 µs | 8.94 s, 156 µs |
| `ping-pong`, 20,000 programs | 1.99 s, 95 µs | 2.37 s, 115 µs |

The extra messages were blamed. The larger cause was that a job could keep only 26 MiB of inputs per node, so few programs
were in flight, each with one more round trip per hop.

## Second attempt

Single runs on an idle 32-vCPU VM. Each row adds one change to the row above.

| Change | `main`: seconds, µs per stop | `hot` | `scan` |
|---|---|---|---|
| Inputs carried, 16 nodes | 7.96, 156; 7.02, 134 | 9.60, 166 | 2.17, 198 |
| Inputs at the home, 85 MiB per job and node | 5.42, 111 | | |
| [Batching rounds](batching.md) | 5.37, 91 | 8.71, 119 | 2.25, 181 |
| 30 nodes | 4.28, 85 | 8.61, 141 | 2.11, 192 |

The second run of a stop costs about 12 µs, all of it on the partition's leader. That is why `hot` gained little.
With the prefetch, on 28 nodes, `hot` took 7.55 s against 8.41 s without it. A second pair on a heavily contended host took
9.23 and 8.55 s. About 60% of the hot stops are prefetched; the others come from the hot node itself, or arrive while its
queue has room.

Three smaller changes were not timed by themselves: keeping the parts that a stop has read, building no traceback for a
void stop (0.7 µs per stop in a profile), and asking the home's followers when its leader is silent.

## Considered and not built

- **Cache inputs at the nodes that a program has visited.** It saves 48% of the bytes on 16 nodes and almost nothing on 400.
- **Share inputs between the nodes of one host through shared memory.** It would do nothing for a cluster of many hosts.
