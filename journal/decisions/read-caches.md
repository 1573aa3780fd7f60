# Read caches: stops without writes on a hot partition

## Problem

`reference-table` took 17.3 s on 400 machines, against 4.7 s with its tables spread, and had 40 elections. Delegates ran the read-only stops, but the four
leaders of the tables received, checked, logged and replicated a link for each of 560,000. No number of machines reduces that.

## Options

| Option | Decision |
|---|---|
| Delegates propose read-only stops without a grant, and the leader checks the version (the first design) | Removed. The leader's work is per stop, and each write outdated a round trip of proposals: 34,000 to 49,000 rejections for 85,000 stops. |
| Leases, or invalidations that a write waits for | Not built: a lease needs a clock, and a silent node would block the writers. |
| Run on the cache, then have its version confirmed | Not built: a write voids the runs in flight, as above. |
| Log the stop as tentative, and confirm it while it commits | Not built: it saves a commit of latency, but a failed confirmation would have to void a log record. |
| Refresh the cache after the hop, then run, and commit at the program's shard | Chosen. No run is ever voided. |

[The architecture](../../docs/architecture/placement.md#read-caches) has the protocol. The decisions inside it:

| Decision | Reason |
|---|---|
| The hop is a transfer from the shard to itself | Custody, fencing, rebuilds and the log format are unchanged. A transfer that names the table's shard, but is consumed elsewhere, would leave a permanent gap in that shard's consumed ranges, and a probe could deliver it twice. |
| The request leaves when the previous stop is proposed, not when it is committed | The refresh then overlaps that commit and the request for the input. It is safe because every read of a shard, a client's too, sees the tail: a stop that commits has taken effect at its proposal. [Reverted](../bugs/B142-cached-stop-misses-write.md), because it missed writes that precede the arrival. |
| A stop that cannot use the cache is forwarded by a record of its own | It costs one local commit, and only the stops that write pay it. |
| Relays merge requests without keeping state | A node has only about two stops per table and cycle, so merging per node alone saves little. The changes since the oldest base serve all readers. |
| A delegate's stop hops to a shard that its node leads, and a hot leader's to the home | The hot shard would otherwise log the next stop too. |

## Measurements

64 one-core machines, TLS, `reference-table --programs 8000 --zipf-exponent 0`, alternating, seconds. All answers were right.

| Build | One table | 1,024 tables |
|---|---|---|
| `58cb790` | 3.98, 3.69 | |
| Read caches, without LTO | 2.89, 2.81 | 2.96, 2.88 |

The table's leader answered 5,600 to 5,900 requests for 85,000 stops.

## Checks

`meshvm-model` has a counterexample for the absence of each rule (`read_cache.rs`), and `check_planted_bugs.py` has the bugs named
`cache-*`. The simulator's read-only stops now print what they have read, so its checker places them in the serial order and in each export.
