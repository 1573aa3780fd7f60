# Program traces

## Problem

A trace must name every stop of any program, also after the program has finished and its links are collected, and may
cost the main job 5% at most.

## Options

| Option | Outcome |
|---|---|
| Keep the links, and walk them on request | Not built. A link is 335 bytes per stop, and would reach LMDB and stay there. |
| A trace record per stop on the stop's shard | Not built. One more key per stop in memtables and checkpoints, and a purge on every shard. |
| A trailer that the ordinary word delta encodes | Not built. Whenever the image grows, the trailer moves and is logged again in full. |
| A trailer, of which a link logs only the new entry; the result's link is a checkpoint | Built first. Log bytes +6.7%: each entry was logged three times (its link, the result's link, the result). |
| The same, but the result's link continues the chain, and time has units of 100 µs | Chosen. Log bytes +4.0%. The two changes were measured together; the first removes a third of the copies. |

The price of the last step: rebuilding a result after a failover walks up to 48 links instead of reading one.

There is no index from a program id to its result or its position. A request scans up to 10,000 keys of the home shard
at a time, and asks every shard to search its outbox.

## Measurements

`meshvm bench main`, alternating with the commit before tracing, on 32 cores that other work kept at a load of 40 to 110.

| | Without | First design | Chosen |
|---|---|---|---|
| Log bytes per stop, 20,000 programs on 8 nodes | 3,767 to 3,786 | 4,014 to 4,042 | 3,916 to 3,930 |
| Log bytes per stop, 8,000 programs on 4 nodes | 3,723 to 3,810 | | 3,901 to 3,982 (+4.9% in the mean) |
| Link bytes per stop | 335 | 401 | 369 |
| Network bytes per stop, 8 nodes | 34,870 to 35,750 | 35,450 to 36,230 | 35,370 to 35,650 |

CPU per stop in 13 pairs, chosen design over none: 0.88, 0.93, 0.96, 1.01, 1.01, 1.03, 1.05, 1.06, 1.06, 1.06, 1.14,
1.16, 1.19; mean 1.04, median 1.05. Both versions run at the same moment under `perf record`, with one seed, gave 43,449
and 42,217 samples (+2.9%, data generation and checking included), of which 33 were in the tracing functions themselves.
Wall times varied threefold between runs of one binary and decide nothing. The cost is near the limit, and needs a
measurement on a quiet machine.

Not tried: eliding the prefix that a partition name shares with the previous one, which is 9 of about 30 bytes here.
