# Routing: a grid, two-way connections and a shared schedule

## Problem

At `4107210`, `main` took 35 s on 400 one-core machines, with over 100 elections. A pair of nodes that exchanged many
messages connected directly, which is what every sender did with the leader of a hot partition. Inputs were carried, and
every packet had a TCP acknowledgement of its own.

The machines' network is a tunnel on the same core, where a packet costs 0.1 to 0.2 ms and a kilobyte about 14 µs. Their
hosts are shared: in one job, some machines lost a quarter of their time to other guests, and one did the median's work
in a fifth of the CPU time. **Figures from different tables are from different machines, and do not compare.** Within a
table, the variants were separate clusters on the same machines, and ran alternately. Each idle cluster took 0.5 to 1% of a
core. The first job of a cluster is about 15% slower on 64 machines, and is in brackets. Every run passed its answer check.

Times are seconds. "64" is 8,000 uniform programs on 64 machines, which is the load per machine of `main` on 400.

## Experiments on `4107210`

Each row adds to the one above.

| | `main` on 400 | 64, exponent 1.1 | 64 |
|---|---|---|---|
| Unchanged | 34.8, 45.8, 33.6 | 14.1, 14.0, 11.0 | 6.2, 5.6 |
| Every input stays at its home | | 14.8, 9.6, 11.5 | 5.9, 6.1, 6.1 |
| Always relay | 13.6, 10.3, 11.8 | 6.0, 8.7, 7.5 | 5.5, 5.9, 5.6 |
| Two-way connections | 9.7, 17.4, 12.1, 11.6 | 5.5, 5.3, 6.9 | 4.9, 5.8, 4.6 |
| Rounds of up to 8 ms | 11.0, 10.5, 10.8 | | 5.1, 4.9, 4.7 |

Always relaying doubled the latency of 20 programs on an idle cluster. So a node of up to 128 relays only above 200 messages
per second. With that rule, the 20 took 157, 145 and 128 ms (p50), against 160, 567 and 462 ms at `4107210`.

With carried inputs (`--placement move`), 64 took 6.65, 6.72 and 5.65 s against 3.74 s. One shard per node took 3.77, 3.60
and 3.91 s.

## Two waits in the driver

A round's length follows the message rate, not the transfers in flight. The latter grow with the latency, so a longer round
would lengthen the next one.

| 64 | Time |
|---|---|
| Grid, two-way connections, rounds | (6.02), 5.37 |
| Yield twice after the sleep | (5.48), 4.70 |
| Also wake for a finished sync | 4.53, 4.63, 4.60 |
| Rounds of half the length; of twice the length | (5.40), 4.80; (5.45), 4.70 |

Tokio polls the sockets at the end of one yield and runs their tasks in the next, so messages often waited a second round.
Repeated with the schedule below, waking for the sync gave (4.35), 3.89, 3.71 against (4.59), 3.94, 3.85. That is within the
spread; it stays because workers and page loads wake the thread through the same code.

## Dimensions

| Uniform `main` on 400, without the schedule | Time | Machine CPU per stop (µs) |
|---|---|---|
| 20 x 20 | 7.15 | 1,636 |
| 8 x 8 x 7 | 6.51 | 1,488 |
| The same with rounds of up to 5 ms; of up to 14 ms | 7.24; 6.64, 6.99 | 1,674; 1,333, 1,421 |
| Five dimensions | 7.33, 6.89 | 1,640, 1,529 |

A side has at most 12 nodes. Packets were about 60% of a machine's CPU time.

## The schedule

Shorter rounds cost more packets and longer ones more waiting, and the sum hardly changed. The cause is that a message
advances one leg per round, while a round sends on every link. If all nodes use one dimension per phase, in the same order,
a message can cross the grid while each link carries one packet. The shared clock is the maximum of the clocks in the pings,
which needs no wall clock. Leaders propose once per cycle.

| 64 | Time | Machine CPU per stop (µs) |
|---|---|---|
| No schedule | (4.73), 4.27, 3.96 | 1,023, 943 |
| Phases of 3 ms | (4.82), 4.08, 3.99 | 1,000, 960 |
| 4 ms | (4.49), 3.90, 3.84 | 973, 887 |
| 6 ms | (4.69), 3.68, 3.76 | 819, 880 |
| 4 ms, no shared clock | (4.62), 3.90, 4.06 | 948, 992 |
| 4 ms, a fixed order of dimensions for every message | (4.86), 3.93, 4.14 | 927, 955 |

We expected it to halve the latency of a hop, and it took off a tenth. The slowest machines are saturated from start to end,
so the job follows their CPU time. With [previews](input-previews.md), phases of 8 ms gave 3.14, 3.39 and 3.32 s, and of 11 ms
3.59, 3.38 and 3.35 s.

| Uniform `main` on 400, with previews | Time |
|---|---|
| 8 x 8 x 7, phases of 8 ms (chosen) | 4.76, 4.94 |
| The same, 5.5 ms | 4.54, 4.97 |
| 20 x 20, 11 ms | 5.33, 5.63 |

The length of a phase is tuned to these machines. It was not tried on a real network or on hosts with many cores.

## What a packet costs

`main` on another set of 400, with previews and without LTO; one cluster whose nodes changed their settings between jobs. Two jobs each, whose
answers were not checked. The other columns are means over all nodes, 2 s into a job.

| Variant | Time | Packets per second | Busy (%) | Crossing of the grid (ms) |
|---|---|---|---|---|
| Phases of 8 ms | 5.19, 5.70 | 1,015 | 58 | 28 |
| 5 ms; 3 ms | 7.07, 5.26; 7.38, 7.35 | at 3 ms: 2,065 | 85 | 29 |
| 8 ms, and 3 ms from 2.5 s on | 5.52, 5.94 | | | |
| No schedule, rounds of up to 3 ms | 6.25, 6.05 | 2,450 | 90 | 40 |
| 5 ms, forwarding before the stops run; the same with a second packet after them | 6.75, 6.44; 6.68, 7.46 | | | |
| **8 ms, one packet per link and phase** | 5.10, 5.23 | 985 | 55 | 29 |
| The same with 5 ms | 5.35, 5.33 | 1,470 | 70 | 26 |
| The same on 4 x 5 x 5 x 4, 4 ms | 5.32, 6.18 | 1,100 | 69 | 30 |
| The same on 4 x 4 x 3 x 3 x 3, 3 ms | 5.38, 5.17 | 1,025 | 67 | 30 |

A packet costs its two machines about 0.3 ms, and needs 4 to 5 ms from the start of a phase to its receiver. In shorter phases it often misses the next one, so
the crossing hardly gets shorter. Proposing in every phase (6.91), a 20 x 20 grid with 14 ms (6.02, 5.96) and a ping per second (5.29) gained nothing either.

A commit within a phase used to send a second packet. With [run-ahead](run-ahead.md), one packet per link gave 4.41, 4.58 and 4.58 s against 4.75, 4.86 and 4.52 s, and
phases of 7 and 9 ms gave 4.46, 4.60, 4.65 and 4.61, 4.55, 4.63 s. Leaving the schedule at 3,000 or 5,000 messages per second, syncing only on the log's thread, and 32 or 50
gateways were within the spread, and 10 gateways cost 0.6 s. From the 20th job of that cluster on, the spread was 4.3 to 7.5 s, and one job took 9.9 s. In the three slow jobs that we examined,
the late messages were those for the leader of the hottest partition, whose machine was slow and saturated.

## Faults

- **Pings** accompany a link's traffic. After 150 ms without a pong, a message takes another dimension first. After two
  routing timeouts it goes directly, and if that link is silent too, through a third node. That also carries hops across a cut
  link in a cluster without a grid. The relays' latency reports were removed, and not timed by themselves.
- **A mistake:** the first version only tried third nodes. A node alone in the last row has one neighbour, and with that one
  dead it had no path. 10 of 1,586 simulator seeds stalled.
- **A new leader is broadcast** over the grid. Otherwise each node learns of it after its own timeout, and a program whose home
  has failed pays that timeout on node after node.
- **Not built:** keeping relayed messages until the relay confirms them. With a machine paused for 1.5 s every 3 s, `main` on 400
  took 8.28, 7.01, 7.03 and 7.84 s against 7.16 s (answers not checked), so there was little to gain.

## Two-way connections

Both nodes write on the connection that the lower id opened, and on the other one only while that is absent. So simultaneous
opens need no negotiation. Only a refused or reset attempt to open a consensus connection counts as the death of a peer.

## Result, and the distance from twice Valkey's speed

`docs/scale.md` has the comparison. On the same machines `4107210` took 29.05 s, with 58 elections (one run). On another set of 400, at
`17695ef`, meshvm took 4.99 and 4.84 s and Valkey 5.77 and 6.06 s. So the ratio is 1.2 to 1.4, and depends on the machines. The target was
set when Valkey took 10 s.

Twice Valkey's speed is now 3.0 to 3.6 s. The busiest resource is the client's link, which needs 1.9 s, and the last launch is acknowledged
after 1.9 to 2.2 s. The last programs then need 40 hops, which take 0.4 s on an idle cluster: a roofline of 2.3 s. They took 3.0 s, because
each hop waited for three cycles of the schedule; [run-ahead](run-ahead.md) saves one.

On a further set of 400, `6eb3394` took 12.27, 12.56 and 7.18 s, with 634, 536 and 401 µs of CPU per stop, and Valkey 9.04, 8.48 and 8.23 s. Those runs were not traced.
[Alternating builds](scale.md#version-020) later showed no regression, which leaves the machines as the likely cause.

With run-ahead, `5b1ba99` takes 4.3 s against Valkey's 7.45 s: a ratio of 1.7, and 1.9 times the roofline. The last launch is acknowledged after 2.2 s, and each
of the 40 hops after it waits for two cycles of the schedule.

## Open

On 3,960 nodes of 990 machines, each node's own message rate in `main` was too low for the schedule, although four nodes saturated their core, and
pings and pongs were over a third of all messages. The leader broadcast was not timed by itself.

We tried a factor that multiplies the phase, the rounds and the ping and deferral times, and divides the rate thresholds. On 40 machines with
four nodes each, and the three clusters side by side, it gained nothing beyond the spread, so it was dropped:

| Factor | 20,000 uniform programs | Elections |
|---|---|---|
| 1 | 11.68, 11.98, 11.85, 11.54 | 36 to 88 |
| 2 | 10.97, 11.67, 11.57, 11.00 | 32 to 96 |
| 4 | 12.64, 13.22, 13.77, 11.69 | 8 to 60 |

With a factor of 4 a machine still had 228,000 TCP segments instead of about 256,000, so at this load the tunnel's cost follows the bytes.
