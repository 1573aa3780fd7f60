# Previews: requesting a stop's input while the stop before it commits

## Problem

With the input at its home, a hop of `main` takes about five cycles of the [schedule](routing.md): two for the commit, one for the
offer, and two for the part of the input. The 40 hops of the longest programs end the job.

## Options

| Option | Decision |
|---|---|
| Carry the input | 6.65 s against 3.74 s on 64 machines |
| Keep the state at the home, and fetch the records | Not built: it crosses the grid four times per stop |
| Run the next stop before the previous one commits | Not built: a failover would have to void stops on other shards |
| Send a copy of the uncommitted state, from which the next shard requests the part | Chosen |

A preview has no token, and its trial run replaces the run that would have missed the part. So custody is unchanged, and a hop
needs three cycles. The offer carries the state again. Omitting it would save an estimated 25 µs of 900 per stop, and would make a
lost preview cost a round trip.

## Measurements

Seconds, alternating on the same machines; first jobs are in brackets.

| 64 machines, 8,000 uniform programs | Time |
|---|---|
| No previews, phases of 6 ms | (4.07), 3.64, 3.63, 3.68 |
| Previews, 6 ms | (4.33), 3.47, 3.68, 3.83 |
| Previews, 9 ms | (3.94), 3.33, 3.41, 3.62 |

We expected 40%. By themselves they gained nothing there, because the slowest machines were saturated. They gain by making longer
phases affordable, which send fewer packets: without previews, 9 ms had been no faster than 6 ms (3.80, 3.71 against 3.89, 3.71).

On 400 machines, skewed `main` took 5.32, 4.99 and 4.84 s with previews, and 5.63 (a first job) and 5.45 s without them and without the
leader broadcast. Those runs did not alternate.
