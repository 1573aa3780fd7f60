# Moving leaders away from a hot shard

## Problem

In `bench hot` a fifth of the stops run on one thread, which also leads three other shards. A scheduler that follows the load can flap, and
each move drops the shard's ghosts.

## Design

- **Local decision** (`balancer.rs`). Every replica counts its shard's stops. A led shard is hot if, over 500 ms, it has 5,000 stops per
  second and 12 times those of the node's median shard. The metadata shard is not involved.
- The node hands its other shards to their followers, and sets a flag in its heartbeats, so that they are not handed back.
- **The hot shard never moves,** and a shard moves only away from its preferred replica or back to it. So load cannot chase a shard round its
  replicas.
- **Dead band and dwell time.** The shard stays hot down to half of both thresholds, and for 10 s after that.

Comparing the nodes' total loads was rejected without a trial: a move changes the loads that it is based on, whereas a shard's own rate
does not depend on who leads its neighbours.

## Measured

`bench hot`, the same data with and without (`--hot-stop-rate 4000000000`), three alternating rounds, 0 violations.

| Machine | Without (s) | With (s) | Leaders moved |
|---|---|---|---|
| 28 nodes, quiet, `0772329` | 7.55, 7.93, 7.82 | 7.04, 7.15, 6.30 | 6, 15, 16 |
| 16 nodes, contended host, `2b93419` | 11.6, 23.2, 11.8 | 9.8, 15.7, 14.3 | 3, 6, 6 |

The quiet runs gain 7 to 19%, at the same CPU time per stop. The run with balancing came first in each of their rounds. The contended ones
show nothing.

In the simulator (`cargo test -p meshvm-sim --test scripted balancing`), a hot node sheds three shards within a second. When the load flips
between two nodes every 0.1, 0.4, 1.5 or 6 s for 25 s, each sheds once: six moves in all. A load that stays away for over 10 s costs three
moves each way.

## Deleted

On 64 machines the handovers caused 3 to 12 elections per job, and [delegates](delegates.md) relieve the same node. Without either,
skewed `main` took 8.3 s there; with only the balancer 4.7 to 6.6 s, and with only delegates 6.0 s, in separate series. Jobs that get
no delegates (`--placement move`, atomic programs, writes within one host) lose the gain above. Release 0.1.0 has the code. A [much slower balancer](balancing.md) has replaced it.
