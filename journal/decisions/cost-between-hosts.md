# The cost of a stop between hosts

## Problem

On 400 one-core machines a stop of `main` cost 385 µs of node CPU time and 12.4 KB, in 14 messages of which 8 were relayed. The targets are 180 µs and 8 KB.
The [wall time](time-account.md) there follows the latency of a hop, so no change may add a round trip to it.

## Method

The hidden setting `--spans-hosts` gives the nodes of one machine the rounds, the schedule and the compression of many.

| Name | `meshvm bench main --seed 1 --tls ... -- --io-threads 0 --relay-threshold 3 --spans-hosts` |
|---|---|
| Sparse | `--nodes 25 --programs 3125 --rate 1400`: the programs per node of 400 machines |
| Saturated | `--nodes 5 --programs 6000` |

The variants of a row ran at the same time, without LTO, on 32 cores with a load average of 55 to 190, and all answers were right. Such a load
makes rounds late and hops slow, so a Sparse job took 6 to 44 s, and **only the figures of one row compare**. Most runs had their logs in memory.

## Handshakes

A profile of Sparse had 403 µs per stop, of which about 40 were TLS handshakes: 170 between nodes, and those of the client. Most of that was P-384, which is the
default of `rcgen`. Certificates now use P-256, and a node keeps its transfer connections to its neighbours in the grid open. Browsers do not accept Ed25519.

| Sparse, four pairs | Before | After |
|---|---|---|
| Node CPU per stop (µs) | 637, 712, 552, 571 | 547, 635, 487, 490 |
| Connections opened during the job | 325, 336, 329, 359 | 15, 194, 22, 25 |

The two changes were measured together there. `/v1/node` and `/metrics` opened a connection to their own node for each request, and show them separately:

| Node CPU per request (ms), two runs of 100 | |
|---|---|
| P-384 | 10.9, 10.7 |
| P-256 | 4.9, 5.1 |
| P-256, and one connection for all requests | 0.8, 0.9 |

P-384 then remained in the profile as the key exchange. Putting X25519 first in the list changed nothing, because a rustls server ranks the groups itself and asks the client for
another key share. So P-384 is no longer offered. Each node also made a handshake with itself every 10 s to check the retention, and now keeps that connection.

| Node CPU per handshake of Python's `ssl` (ms), two runs of 100 | |
|---|---|
| Before | 2.6, 2.6 |
| P-256 certificates | 2.0, 2.1 |
| Also X25519 | 0.5, 0.6 |

## Smaller inputs at the home

An input below 8 KiB always travelled, and one below about 13 KB was fetched whole at its first miss. With relays between hosts, both limits now count a byte as
24, like the planner's other estimates, and the first is 2 KiB. The design said 1 KB, but the records and parts of a [run ahead](run-ahead.md) have about 930 bytes per stop,
so that would save nothing. The inputs of `main` are larger than both, so the limit itself is not measured.

| One run each | Before | Inputs at the home | Also unaligned parts |
|---|---|---|---|
| `main`, 1,500 programs on 5 nodes, without run-ahead: bytes per stop | 5,840 | 5,433 | 5,190 |
| The same: parts per stop; µs | 0.93; 173 | 1.00; 175 | 1.00; 173 |
| `ping-pong`, likewise: bytes per stop | 4,016 | 3,515 | 3,251 |
| The same: parts per stop; µs | 0.93; 122 | 1.02; 122 | 1.03; 125 |
| Saturated: bytes; µs | 7,162; 222 | | 6,085; 225 |
| Sparse: bytes; µs | 9,235; 434 | 8,404; 450 | |

It saves bytes, not CPU time: a program that no longer carries its input runs each stop twice. In three more Sparse pairs with hops of about a second, the bytes fell by 7 to 9%, and two
of them took 7 and 10% more CPU time. That led to the next change. Without relays the limit stays, because nothing would hide the round trip of a part.

## Predictions that expired

With slow hops, 88% of the stops had run ahead but only 38% found their parts. A run waits for no commit, so it led its program by more than the 2 to 4 s for which parts were kept.
The stops then paid for a preview as well. Parts are now kept for 32 to 64 hops, and at least as long as before.

| Sparse, one pair, hops of about 0.25 s | Before | After |
|---|---|---|
| Messages; µs; seconds | 8.26; 374; 11.3 | 7.43; 354; 10.4 |

## No run-ahead on a saturated node

| 12,000 programs on 9 nodes, one run each | µs | Messages | Bytes | Seconds |
|---|---|---|---|---|
| Run-ahead on | 296 | 8.35 | 7,360 | 56.7 |
| Always off | 240 | 5.90 | 6,493 | 56.3 |
| Previews off too | 238 | 4.64 | 6,579 | 55.4 |
| Both off after 20 ms with runnable stops | 249 | 5.10 | 6,772 | 60.2 |

Previews cost no measurable CPU time and save a crossing of the grid, so they stay on. A backlog alone is the wrong signal: a machine whose host takes its CPU time has one too,
and its programs are the last of a job. So a node must also be the home of many programs. Saturated then took 181 µs, 4.46 messages and 5,304 bytes, against 225, 6.36 and 6,085, with a limit of 512
programs. The wall time was 16.3 s against 15.5 s, which on this machine is mostly the wait for a core.

Without run-ahead, each of the last programs' hops takes about 20 ms longer once the load has fallen. By an estimate, the saved CPU time outweighs that from 600 programs
per node on, so the limit is 768. `main` on 400 machines has 125.

## The first programs of a job

A home ran ahead only after one of its stops had needed a part, which takes about two hops. If the launch is faster than that, as on fewer than 100 machines, half of the
programs never got predictions, and those decided the wall time. `main` with 400 programs on 12 nodes:

| Option | Stops that ran ahead | Messages | Seconds, with those of the unchanged version beside it |
|---|---|---|---|
| Unchanged | 28 to 67% | 6.7 to 7.2 | |
| Postpone the first runs until the job has a score | 92 to 98% | 5.9 to 6.1 | 1.70 (1.90), 1.77 (1.83), 1.68 (1.79), 1.43 (1.66) |
| **Try them for one routing timeout** | 87 to 94% | 6.1 to 6.3 | 1.99 (2.23), 2.06 (2.49), 2.38 (2.59), 2.35 (2.47) |

Both cost up to 4% more bytes, and the same CPU time. A postponed run sees the writes of its own program's first stops. In the simulator's workload, whose route depends on those, it was wrong
and turned run-ahead off for the later programs too. A trial without a time limit failed another test: a home that leads none of the job's partitions never gets a score, and ran 90% of the
stops ahead in vain.

A trial ends early once the score is negative, and any run ends at a read of over a quarter of the input. With 300 programs on 6 nodes, `scan`, `text-report` and `grouped-rows` ran at most
3% of their stops ahead. But their first stop had lost its preview, and they took 12 to 20% longer in one run each. So a trial no longer replaces that preview, and a program whose predictions
are wrong gets previews again.

The final version was built on a later commit than its baseline. With hops of up to twice the length, it ran 98 to 99% of the stops of `main` ahead, with 6.1 to 6.4 messages against 6.4 to 7.4, but took
2.65 (2.67), 3.68 (3.61) and 3.21 (3.40) s. So the gain in wall time needs a quiet machine to confirm it. `scan` took 3.63 (3.70) and 3.44 (2.96) s, and `text-report` 8.14 (7.22) and 5.61 (7.41) s.

## Tried, and not kept

**Relays that do not decode.** A prototype wrote each relayed message with a tag and a length, and relays copied its bytes. They decoded an offer only if its shard had delegates.
It ran on 25 nodes in three dimensions, with 10 messages per stop. The variants had very different numbers of rounds, so the table also relates their profiles to the real stops, which all ran.

| µs per stop, two runs | Encoding and decoding | As a share of the time in stops |
|---|---|---|
| Unchanged | 28.7, 27.8 | 0.345, 0.344 |
| The prototype's encoder, with every message decoded | 21.8, 22.3 | 0.307, 0.298 |
| Also without decoding at relays | 21.8, 22.0 | 0.283, 0.286 |

So it saves 1 to 2 µs of 400, and about twice that with the relays of 400 machines. Messages already share one frame per link and round, and a relay's time goes into copies, TLS and system calls.
The encoder saves another 3 µs without LTO. It was not measured with LTO, which may inline the same calls.

**One replication stream per pair of nodes.** The groups of two nodes already share one message per step. One shard per node, which also merges their entries, bounds the rest of the gain. With
1,500 programs on 12 nodes it took 275 and 260 µs against 285 and 272, and the same bytes.

**Visiting only the active shards.** In the Sparse profile, the loops over a node's 12 replicas take about 12 µs of 403 apart from the shards' own work, and most leaders are active in
each round. It was not built, because each of the many places that touch a replica would have to mark it. It would matter with far more than four shards per node.

**States without their trace.** Dropping all earlier entries, which is wrong, made a compressed state 270 of 1,830 bytes smaller, and saved 5 and 8% of all bytes in two pairs. Sending each entry
to the home would add a message per stop and need its own durability. Leaving the entries on their shards would make `job profile`, backups and the deletion of a job visit all shards. Neither was built.

**Cheaper records for run-ahead.** A leader that kept its encoded answers for up to a second saved 2.5 of 7 µs, with older copies. Appending them at the home, without key offsets,
saved 2 µs per run and cost the VM up to 1.

## What remains

| Sparse without `--rate`, three pairs | Before | After, at a commit with unrelated changes too |
|---|---|---|
| Node CPU per stop (µs) | 435, 435, 398 | 324, 336, 332 |
| Bytes | 8,349, 8,590, 8,441 | 7,300, 7,456, 7,359 |
| Messages | 9.3, 9.5, 9.6 | 7.7, 8.3, 7.8 |
| Seconds | 15.5, 16.2, 14.3 | 13.3, 16.8, 13.2 |

That is far from 180 µs. No row of the profile that is particular to hosts exceeds an eighth:

| Row of the first profile, without handshakes | µs per stop |
|---|---|
| The run ahead, and its records | 46 |
| Sockets and TLS records | 41 |
| The log, on a disk | 28 |
| Encoding and decoding | 18 |
| Compressing states, with carried inputs | 15 |

Each packet costs the 400 machines' tunnel about 0.3 ms, ten times what it costs the node, so fewer packets matter more than cheaper messages. On one machine, a sixth of the TCP segments
of a scheduled cluster were bare acknowledgements. That was not changed. The third sync of a cycle [was removed](log-writes.md#two-syncs-per-cycle-of-the-schedule).

## Heartbeats in the proposal phase

A heartbeat was a packet of its own to each peer. On the schedule, its timer now fires at the last start of a cycle within the interval, which is after 96 ms instead of 100. Rounding
up would have used the slack of the failure detector. The silence of a peer is counted in the actual intervals, so a node is not declared dead 4% early.

| [The same runs](log-writes.md#two-syncs-per-cycle-of-the-schedule) | Before | This change alone | Also deferred syncs |
|---|---|---|---|
| Consensus messages | 20,212, 19,997 | 19,507 | 19,022, 19,160 |

That is 8 to 14 packets per node and second, of about 1,000 on 400 machines.

## Estimates at full size

The median job of `bench full-size` on 400 machines took 1,260 µs of machine CPU time per stop. By the costs of [the tunnel](routing.md#what-a-packet-costs), the schedule's 1,000 packets per node and second are about 650 µs of that,
and the 12.2 KB are 170 µs. The sizes below are means from a dump of all messages of 600 programs on 12 nodes, and the counts of legs are those of the 400. None of these changes was built.

| Messages | Legs (millions) | Bytes each | Bytes per stop | Finding |
|---|---|---|---|---|
| Receipts | 2.68 | 22 | 52 | They wait up to 20 ms for another message, and then for their phase. |
| Pings and pongs | 1.03 | 13 | 12 | The same. |
| Probes | 0.26 | 53 | 12 | They are no repeats, but the offers of the 0.25 million previews. |
| `find_finished`, `finished` | 0.08 | 25 | 2 | |
| Requests for records, and input parts | 5.14 | 39 | 180 | |
| Records | 2.54 | 1,005 | 2,300 | |
| Offers | 2.64 | 1,696 | 4,000 | The rest is mostly launches and replication. |

A link has one packet per cycle, with 8 messages on average. So the first four rows are 0.6% of the bytes, and cause a packet only on a link without other traffic. In that short job, 13% of the
transfer lane's packets had only receipts, pings or `finished`. That is the tail of a job, when CPU time is not the limit, and a longer wait would delay detours and repeated offers.

| Option | Estimated gain per stop | Why not |
|---|---|---|
| Send each trace entry to the home, or rebuild the trace from links | 0.6 KB, or 8 µs, less a message of its own | It needs its own durability, for under 0.7%. |
| The founding once per frame | 0.13 KB, or 2 µs | |
| An entropy coder for states: zlib at level 1 makes 1,345 bytes of an image of 2,246, and LZ4 about 1,620 | 0.6 KB, or 9 µs | Coding 2 KB probably takes longer than that. It was not timed. |
| Replace an image's segments earlier. An image grows by 177 bytes per stop: 30 of trace, 46 of read set, and about 60 that are overwritten later | At most 0.5 KB | Each replacement is a long link, on three disks. |
| `TCP_QUICKACK` off before each read | Bare acknowledgements went from 84 to 76 of 580 segments per node and second, in one run with the client's connections | On the transfer lane they were only 6% of the segments. |

Even 8 KB per stop would save only 60 µs, or 5%. The large term is the number of links per second, which is 20 per 24 ms on 8 x 8 x 7. A grid of 4 x 5 x 5 x 4 with the same 8 ms has 14 per 32 ms. That would save
about 40% of all packets, or 250 µs, for a third more time per crossing and about a fifth more legs. It was tried only with phases of 4 ms, on machines that were not bound by their CPU time.
