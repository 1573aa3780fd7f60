# Moving the state or fetching the partition

## Problem

A program with 512 KB of state that visits partitions of 3 KB should not carry its state to each of them. But a choice based on
estimates can flip with the load, and a scheduler that migrates a program whenever another node looks cheaper sends it back and forth
without running it. The choice must also leave results, gas and the exactly-once promise alone.

## Design

A fetch has since become the one-stop case of [delegation](delegates.md): it waits for a grant, and reads a large partition by
keys, instead of failing. The cost formula is unchanged. The rest of this page describes the first version.

- **Delegate** (`delegate.rs`). In a fetch the state stays on its node, which gets a copy of the partition, runs the stop and sends the
  writes and the link to the data shard. That shard commits them like a stop of its own, so custody moves as in any hop. The delegate has
  no authority; if it fails, the custodian rebuilds the state from the chain.
- **Copy version** (`leader/fetch.rs`). A partition has at most one current copy, named by the leader's epoch and a number. Every write
  invalidates it, and a stop on an invalid copy is refused. A fetch never delays a stop that has moved there.
- **One-way fallback.** The planner is asked once per hop. A fetch that meets contention, a large partition or a long stop becomes a
  move, and a move is final. Without faults or congestion a state is therefore sent at most once per hop, whatever the estimates do. The
  abandoned run is charged no gas, and only [a very hot shard](leader-balancing.md) moves leaders.
- **Cost formula** (`planner.rs`), per node and job. With state size `S`, fetched bytes `P`, failure rate `f` and message cost `M`, a move
  costs `S + M` and a fetch `P + 4M + f(S + M)`. So a state fetches above `(P + 4M) / (1 - f) - M`, which starts at 96 KiB.
- **Damping.** `P` and `f` are moving averages with weight 1/32, and the threshold changes only by more than 25%. A move teaches nothing
  about fetches, so each one reduces both estimates by 1/1024.

## Alternating contention

```sh
cargo test --release -p meshvm-sim --test scripted alternating -- --nocapture
```

Two programs of 512 KB make 200 hops each over 4 partitions on 4 simulated nodes. A second job makes 1,000 stops per second on one of
those partitions, and changes to a partition on another node once per period. The undamped planner is a scratch copy with
`SMOOTHING = 1` and `DEAD_BAND = 0`. Means of 3 seeds; the bytes are all traffic between nodes, the second job's included.

| Period | MB sent | Simulated s | Fetches committed, abandoned | Undamped: MB sent | Simulated s | Committed, abandoned |
|---|---|---|---|---|---|---|
| Steady | 27.2 | 1.36 | 231, 45 | 115.8 | 0.97 | 40, 6 |
| 320 ms | 31.5 | 1.32 | 209, 52 | 116.0 | 0.97 | 40, 6 |
| 80 ms | 33.6 | 1.30 | 186, 57 | 123.7 | 0.97 | 16, 5 |
| 20 ms | 34.2 | 1.30 | 194, 58 | 120.7 | 0.91 | 18, 5 |
| Steady, `--placement move` | 132.5 | 0.89 | 0, 0 | | | |

In every run of both planners each hop had exactly one state message or one fetched stop, and no leader changed.

- **The one-way fallback prevents bouncing; damping does not.** The undamped planner does not oscillate either.
- Damping saves 72 to 77% of the bytes for another reason. Undamped, one conflict sets `f` to 1, and the node then moves states for
  about 250 hops until `f` has aged. The two constants were not varied separately.
- The damped planner gained nothing over `--placement fetch` here: in one seed at 80 ms their counters were identical.
- Fetching takes about 1.5 times as long as moving in the simulator, which charges for round trips and not for bytes.
- Alternation costs more bytes than steady contention (26% above, 42% over 30 seeds), because a state settles at a node that stays contended. With only the
  two contended partitions (one seed, 2.56 s of contention) it was 44 MB steady, 46 MB at 80 ms, 64 MB at 20 ms, and 105 MB always moving.

Three seeds are too few for the test's limit of 1.5 times the steady bytes. At 20 ms they gave 1.18, 1.57 and 1.67 on builds with the
same planner, and 30 seeds gave 1.48, 1.42 and 1.36. The test now uses 30, and the limit is still close.

The test also runs with the default handling of inputs, under the same limits. A program then begins with its input at the home, and most
take it once a stop needs too many parts. Over 8 seeds a run sent 14.5 MB steady, and 13.6, 17.1 and 11.1 MB at 20, 80 and 320 ms,
against 129 MB always moving.

The ratio says little about bouncing. Steady contention costs what it does only because the two large programs conflict with each other:
with one, the ratio is 6.4. A large heap instead of a carried input gave 1.50 over 24 seeds, which is the limit, and that variant was
not kept. With default inputs, the undamped planner passes every ratio. So the test also requires that failed fetches account for all
bytes but 6 MiB per run, which that planner fails in both modes.

## Real processes

16 nodes on a busy 32-core VM. `bench main` is one run each. `bench large-state --programs 1000 --seed 1` is the median of three
alternating rounds, at a load average of 90 to 130.

| Case | Placement | Wall time | CPU per stop (range) | Bytes per stop | Messages per stop | Fetches abandoned |
|---|---|---|---|---|---|---|
| `main`, 4 to 64 KB | `move` | 8.8 s | 120 µs | 37.1 KB | 1.1 | |
| | `fetch` | 13.1 s | 152 µs | 19.5 KB | 3.7 | 42%, on contended partitions |
| `large-state`, 512 KB | `move` | 11.1 s | 1,117 µs (1,095 to 1,133) | 523 KB | 2.9 | |
| | `fetch` | 9.6 s | 898 µs (858 to 1,027) | 254 KB | 5.8 | 39% |
| | `auto` | 9.7 s | 952 µs (911 to 979) | 261 KB | 5.9 | 39% |

Fetching halves the bytes in both cases. It costs 27% more CPU for small states and saves 15 to 20% for large ones.

## The cost of a message

`MESSAGE_COST_BYTES` = 32 KiB was an estimate: a 34 KB frame cost about 12 µs, and a small message with its handling about the same.

The differences between `fetch` and `move` above give two equations for the CPU cost `b` of a kilobyte and `m` of a message:
`2.6m - 17.6b = 32` and `2.9m - 269b = -219`. So `b` is 1.0 µs, `m` is 19 µs, and a message costs about 19 KB. `m` includes the stops
that ran twice, and the two cases ran under different loads, so this confirms only the order of magnitude.

The constant stays. At `f` = 0.4, 19 KB would put the threshold near 110 KB instead of 190 KB, and both values choose the cheaper
placement in both cases. No state size between 64 and 512 KB was measured.
