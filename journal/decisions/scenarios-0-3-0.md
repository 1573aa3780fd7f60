# The operations scenarios before release 0.3.0

All 21 scenarios ran with their workloads and limits unchanged, on release builds. No run had a wrong answer. *Quiet* is an idle 32-core VM, with three to five scenarios side by side on 4 to 8 cores each.
*Busy* is a 32-core machine with a load average of 100 to 180, and one run. The *later build* is `347d1e46` with [B1205](../bugs/B1205-one-detour-per-request.md), [B1206](../bugs/B1206-log-segment-exceeds-checkpoint-size.md) and a log of slow requests.

## Quiet machine, `0d3c6722` against `027f131`

Ratios are throughput against the baseline of the same run. `027f131` ran once and failed all five scenarios. `0d3c6722` passed all five in each of three runs.

| Scenario | Figure | `027f131` | `0d3c6722` |
|---|---|---|---|
| `gray_failure` | The node runs 20% of the time | 0.38 | 1.04, 0.90, 0.89 |
| | Syncs of 7.5 ms | 0.89 | 1.00, 0.93, 0.80 |
| | Syncs of 50 ms | 0.24 | 1.13, 0.89, 0.86 |
| | Syncs of 200 ms | 0.07 | 1.36, 1.26, 1.12 |
| `zone_maintenance` | Median of nine rounds | 0.43 | 0.87, 0.88, 0.78 |
| | Worst round | 0.16 | 0.83, 0.83, 0.70 |
| | Longest call | 4.4 s | 0.6, 0.5, 0.5 s |
| `planned_restarts` | Rolling restart | 0.51 | 0.78, 0.79, 0.77 |
| | Longest call | 7.25 s | 0.79, 0.83, 0.87 s |
| `zone_network_faults` | Two zones are cut off from each other, first 5 s | 0.17 | 0.94, 0.93, 0.89 |
| | The next 20 s | 0.39 | 1.00, 0.90, 0.95 |
| | Longest call in those 25 s | 17.6 s | 1.2, [11.6](#calls-of-5-11-and-19-s-during-a-cut), 1.7 s |
| | A zone is away for 2 s of every 6 s | 0.97 | 0.81, 0.75, 0.71 |
| | Longest call then | 5.6 s | 3.4, 3.7, 3.4 s |
| | A zone loses 5% of its packets | 0.87 | 0.79, 0.78, 0.73 |
| `call_overload` | Calls time out after the burst for | All 60 s | 0, 0, 0 s |

The last two faults of `zone_network_faults` have lower ratios than at `027f131`: 100,000 to 114,000 stops per second against 123,000 while the zone flaps, and 102,000 to 111,000 against 110,000 under packet loss. That was not traced.

## Quiet machine, later build, three runs

| Scenario | Result | Figures |
|---|---|---|
| `restart_beside_dead_node` | Pass | A stall of 2.5, 2.5, 2.5 s |
| `many_small_jobs` | Pass | 3.4, 4.1, 4.1 times one job |
| `mixed_atomic_hot_partition` | Pass | 1.1, 1.1, 1.2 times the separate runs |
| `zone_network_faults` | Pass, nine runs | So did 15 runs of `347d1e46` without the fixes. |
| `cloud_latency` | One pass, two failures | 2.50, 2.61, 2.65 serial syncs per hop; 5.4, 5.2, 5.3 ms per hop. The bar of 2.5 assumes one sync per hop. [Two are needed](two-syncs-per-hop.md), and the release's target is 3. |
| `strace_syncs` | Failure | 9.4, 9.2, 9.5 syncs per hop on all nodes, against a bar of 8 and 18.7 at `027f131`. |
| `ten_million_programs` | No verdict | All results had arrived after 192 to 196 s. A limit of 215 s on the run ended it before its checks. |

Without the sync of an idle log's header, `strace_syncs` counted 8.5, 8.1 and 8.8. So removing that sync would not reach the bar, and it would leave the last group commit uncertain after a power cut. The bar counts no commit record either. Both stay.

## Busy machine, `0d3c6722`

| Scenario | Result | Figures |
|---|---|---|
| `restart_beside_dead_node` | Pass | A stall of 2.5 s |
| `zone_outage` | Pass | Failover in 1.6 s; a result gap of 1.3 s after the restart |
| `power_cut_one_node_missing` | Fails its bar by design | 61 of 73 shards serve, and `accept-disks` brings back the other 12 in 1.0 s. All 73 would mean trusting two restarted disks. |
| `rebuild_fills_disks` | Pass | No node exits; 20 of 20 reads |
| `full_disks` | Pass | No node exits; the read succeeds. The same with `MODE=one` at `a9771631`. |
| `default_failure_domains` | Pass | 3 domains; no shard stalls without one zone |
| `growth` | Pass | 24 of 24 nodes run stops; the largest store is 1.14 times the mean |
| `skewed_data` | Pass | The node with the largest store has 1 replica |
| `zone_loss_during_growth` | Pass | A result gap of 0.4 s |
| `zone_network_faults` | Pass | The other load changed, so its ratios of 1.3 to 2.0 mean nothing. |
| `strace_syncs` | Failure | 9.3 |
| `space_after_growth` | Failure | 0.64 against 0.6, because of B1206. With the fix, two runs of a debug build pass with 0.35 and 0.36. |
| `disaster_recovery` | Failure | No `unknown` program, but the second backup has 1.05 times the bytes of the first. It writes to two unrelated directories, and only [backups at one URL](url-backups.md) share files. |
| `ten_million_programs` | Failure | The client takes 1,163 MiB against a bar of 1,024 (`027f131`: 1,124), because of [B1207](../bugs/B1207-copy-of-all-ids.md). The last fifth runs at 1.13 of the first; 479 s. With the fix it still fails, with 1,067 MiB, 0.84 and 283 s (a debug client, and nodes of `a9771631`). The client keeps all ids in memory; the rest was not traced. |

At `a9771631` on that machine, a node with syncs of 200 ms had handed over its leaderships after 3.8 s, and `cluster status` and `meshvm_is_slow` named it. After a power cut with a missing node, 61 shards served after 6.1 s. The manual says about 3 s and about 5 s.
`measure_storage.py`, which has no bar, did not run.

## Calls of 5, 11 and 19 s during a cut

In 17 of 24 quiet runs of `zone_network_faults`, 10 of 15 before B1205 and 7 of 9 after it, a call took over 4 s while two zones were cut off from each other. The other runs' longest calls took 1.2 to 1.8 s.
The first guess was the client's attempt timeout of 10 s. That led to B1205, but was wrong:

- No request of a node's client to a shard took over 3.7 s in those runs, and jobs kept their throughput, which a hop that is stuck would have ended.
- The calls took 4.4, 5.2, 5.3, 5.4, 6.6, 11.4, 11.5, 11.5, 12.4, 19.6, 19.7, 19.8, 19.8, 19.9, 19.9, 20.8 and 70.1 s. Linux repeats a SYN after about 1, 2, 3, 4, 5, 7, 11, 19, 35 and 68 s. Nodes give up a connection attempt after 1.5 s, but the scenario's HTTP client waits for 130 s.

So 15 further quiet cuts of 22 s, at `ce1e9906` without LTO, timed the `connect` call of the scenario's HTTP client. Eleven calls took over 2 s, and each had spent 2.0 to 19.6 s there, before it reached a node.
Without that time, the longest call of each run took 1.4 to 1.96 s. The scenario's firewall is not meant to drop that client's packets. It probably does so when the client reuses the port of a node's earlier connection, and inherits that connection's mark.
That fits the kernels, but was not shown directly: the quiet machine has Linux 6.18, and the busy one has 7.3, which resets the mark of a reused port. Sixteen cuts there had no such call.

## A zone that is away for 2 s of every 6 s

The longest call took 2.9 to 3.7 s in all 27 quiet runs, and the earlier 13 s did not recur. In a traced run, only calls to the nodes of that zone were slow. They wait for the 2 s, and then for TCP's next retransmission or a new connection.
B1205 did not change that: 3.1 to 3.7 s before, and 2.9 to 3.7 s after. In the 10 s after a cut, the longest call took 1.2 to 2.4 s before, and 1.2 to 1.9 s after.
