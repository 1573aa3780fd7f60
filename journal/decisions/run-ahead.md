# Run-ahead: the home finds the parts of an input before the stops need them

## Problem

`main` took 5.0 s on 400 one-core machines, and the earlier explanation was their CPU time. Samples of all 400 nodes, every 250 ms,
showed otherwise. A machine was 58 to 64% busy at the peak, and 46% at a quarter of that load: about 38% is the price of 1,000 packets per
second, whatever they carry. The job was the last launch (1.9 s) plus 40 hops of 78 ms, which is three cycles of the [schedule](routing.md):
the [preview](input-previews.md), the request for a part of the input, and its answer.

Shorter cycles did not help ([routing](routing.md#what-a-packet-costs)). A copy of the program that computed its invoice line instead of reading it
took 3.88 and 3.91 s, against 5.15 s. So one crossing of the grid per hop was worth up to 1.2 s.

## Options

The offset in the input depends on the records, and the next partition on the input. Unless one of them travels with the state, a hop
therefore needs two crossings.

| Option | Decision |
|---|---|
| Carry the input, perhaps only in the job's tail | Not built: 57 KB per stop over three legs, where a stop now sends 7.6 KB |
| Keep the state at the home, which commits its stops as a delegate | Not built: by the Zipf weights, over half of the stops would meet a write within their round trip |
| Keep copies of an input along one line of the grid | Not built: a request and its answer still need two cycles |
| Launch the largest inputs last, or first | Not built: the stop count, which decides the end, is unknown |
| The home runs the program without effect on copies of its partitions, and sends each stop its parts | Chosen |

A run ahead needs two crossings per hop (the request for the records and the answer), and waits for no commit. The real stops need two as well: one
for the commit and one for the offer. A home keeps the copies for a second or two, so popular partitions cost no crossing, and the run gains a lead. It replaces
the preview, the request and the first of the stop's two runs, so messages and bytes are about the same.

The run sees neither other programs' later writes nor its own. It helps if the offsets and the route do not depend on those. So each node keeps a score per job, in which a
wrong or unused prediction outweighs eight stops that needed a part. Previews remain for programs with a negative score, partitions over 8 KiB and stops
after the 64th.

## Measurements

400 machines, a build without LTO, alternating on one cluster, seconds. The answers of these runs were not checked.

| `main` | Time |
|---|---|
| Previews | 5.31, 5.27, 5.31 |
| Run-ahead | 4.41, 4.58, 4.58 |

85 to 87% of the committed stops had their parts from the home; the count omits the stops of delegates. Requests for parts fell from 0.92 per stop to 0.05,
and to 0.2 to 0.4 while programs start, because a first stop arrives one cycle before its parts.

Later changes are in [the cost between hosts](cost-between-hosts.md).

## Not built

- Waking a stop that has already requested a part when the predicted one arrives. It would save each program up to one cycle, once.
- Applying a run's own writes to its copies, which programs that return to a partition would need.
