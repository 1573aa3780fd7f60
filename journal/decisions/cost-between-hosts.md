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
