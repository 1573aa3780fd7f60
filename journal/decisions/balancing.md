# Balancing replicas by bytes and leaders by load

## Problem

Placement counted replicas. With one partition that has half of 300 MB on 15 nodes, the largest store was 5.8 times the median, and its node had 10 replicas like the others.
The first [balancer of leaders](leader-balancing.md) reacted within 0.5 s, caused 3 to 12 elections per job on 64 machines, and was deleted.

## Options

| Option | Verdict |
|---|---|
| Plan from the nodes' measured totals | Not built. A move changes the totals, and a copy in progress counts twice, so the plan can chase itself. |
| Survey all nodes periodically | Not built. An idle cluster would no longer be silent, and the metadata leader would hold a connection to every node. |
| A weight for every shard | Not built. Sizes differ by merges that are due, so an even cluster would move replicas. |
| Weights for outliers only, stored in the map | Chosen. The planner stays a pure function, and its sums of squares still only fall. |

## Rules against oscillation

- A weight changes only by a factor of two or more.
- It rises to the least of the last 12 samples (2 for sizes), and falls to the greatest of the last 120 (12 for sizes). A sample takes 5 s. So a hot set that moves more often than once per
  minute changes nothing, and one that returns within 10 minutes changes each weight once. The unit test runs all 199 phase lengths up to 1,000 s.
- A bulk import fills the shards in turn, which looks like skew for a long time. No replica weight rises while the total grows by over 0.5% per sample. An import that takes more than about 100 minutes,
  and fills one shard after the other, can still get weights for a while.
- A hot shard keeps its leader, because each node compares it with other shards ([B1019](../bugs/B1019-leaders-oscillate-under-a-constant-load.md)).
- The heavy shard is the last to move: a move must leave the old node heavier than the new one was, and light shards are preferred.

Consecutive jobs that keep one shard above 2,000 stops per second and 8 times the median for a minute do move that node's other leaders, once. That was not measured on many machines.

## Measured

The case above, with the debug build on a busy machine, one run: the three nodes of the large shard keep 1 replica each, and the other twelve have 12. The stores have 69 to 85 MiB and 15 to 20 MiB.
The largest is still 5.0 times the median, because that is the large shard alone.

In the simulator (`cargo test -p meshvm-sim --test scripted balancing`), an even load and a hot set that alternates faster than the dwell time change no map. One that alternates more slowly causes as many changes in six phases as in two. The gain of moving leaders was not measured again; the first balancer gained 7 to 19%.
