# The reproducers and the upgrades before 0.3.0

Independent testers have written one script for each of their bugs. All 177 ran on a release build of `0d3c6722`, four to seven at a time, on 32 cores
with a load average of 100 to 170. No script showed a bug, apart from one contract and one superseded check.

| Area | Scripts | Exit status 0 at the first run |
|---|---|---|
| `access` | 10 | 10 |
| `connectors` | 24 | 24 |
| `delays` | 7 | 5 |
| `execution` | 11 | 10 |
| `history` | 2 | 2 |
| `jobs` | 13 | 13 |
| `known` | 37 | 34 |
| `language` | 10 | 9 |
| `membership` | 13 | 12 |
| `operator` | 13 | 12 |
| `pipelines` | 8 | 8 |
| `programs` | 5 | 3 |
| `public` | 8 | 8 |
| `races` | 6 | 6 |
| `storage` | 10 | 10 |
| All | 177 | 166 |

A pass of a script that depends on timing is weak evidence, because these runs were not repeated on `6e7335f` under the same load.

## The other eleven

| Script | Status | Cause | Evidence for its promise |
|---|---|---|---|
| `known/k10-one-address` | 1 | It shows the contract of B43. | |
| `known/k33-revoked-token-recovery` | 2 | Superseded: `token revoke` fails in its setup, as it should. | |
| `language/copy-evades-conflict-error` | 1 | Superseded: its other writer is the program itself. | `known/stale-copy-with-second-writer` exits with 0. |
| `delays/backup-has-half-of-cancellation` | 2 | It stalls the fourth request of the first connection to a node, and that connection now carries one request. | `shard_defers_cancellations_while_a_cut_is_starting` and `backup_has_no_result_of_a_cancellation_that_its_catalog_lacks` (B53) |
| `delays/late-submission-omits-partitions` | 2 | It asserts that a run fails when one connection stalls. The run now succeeds, in 0.9 s. | A copy without that assertion exits with 0, with the stalled request delivered late. Also `claim_from_before_a_finished_repeat_creates_no_job` (B41). |
| `operator/interrupted_old_backup_restore_accepts_jobs` | 2 | The restore of a backup of 0.1.0 now needs `--forget-jobs`, so it never begins. | A copy with that option exits with 0. |
| `execution/restart-resets-priority` | 2 | Its own check found the machine too slow. | Unchanged, it exits with 0 at a second run. |
| `programs/module-tables-thrash-cache` | 2 | The same | The same |
| `programs/queued-stops-retain-modules` | 2 | Its jobs took over 120 s. Memory stayed below its limit. | The same |
| `known/k23-lock-memory-deadlock` | timeout | Its three attempts took over the runner's 600 s. The one that ended took 197 s. | Unchanged, it exits with 0 at a second run, with 122 to 126 s per attempt. |
| `membership/audit_livelock_with_many_shards` | timeout | The job of its setup, with 80,000 programs on 4,000 shards, took over 600 s. Each node got 40% of a core. | A copy that only polls the progress exits with 0 at full size on `347d1e46`: the cluster is healthy 17 s after the power cut. |

The job of that last script can be much slower than with `027f131` when three nodes with 4,000 shards are short of CPU time. The slow runs that were observed had elections during the job. The cause is not known.
Each pair of runs was simultaneous, and the times of the runs with polling are rounded up to 30 s.

| Programs | `027f131` | This release |
|---|---|---|
| 30,000 | 182 s, 185 CPU s | 249 s, 336 CPU s |
| 30,000 | Not run | 83 s, 189 CPU s, no election |
| 80,000, with polling | 182 s, 411 CPU s, no election | 275 s, 673 CPU s, 2,328 elections |
| 80,000 | Not run | Over 600 s twice; a further run was stopped after 5 minutes, with under 40% of its stops |

## Upgrades with the released binaries

Twelve runs upgraded a cluster with TLS from `027f131` (five), `6e7335f` (three) and `4107210` (four) to `0d3c6722`. Each compared every record and every result with a model, and all were exact.
Three more runs, one from each release, upgraded to `347d1e46` with the same outcome.

- **Before the stop,** each cluster had 30,000 to 150,000 records, finished jobs and a retry, and from 0.2.0 on also calls, undone jobs and tokens. Six plain and atomic runs, a `run --partitions` and an import were interrupted.
- **The variants** were SIGTERM or SIGKILL, eight kills of the first start, a return to the old release, replicas that were moving, a replica that lagged, open cuts, an earlier `cluster recover`,
  records at the size limits, and a path through all releases. In some, a reshard or a backup to a URL came first after the upgrade.
- **Afterwards,** each repeated its commands, and used a feed, a combined sweep with children, a reshard under load, and two backups to a URL. From 0.2.0 on, it also undid earlier jobs.
  New clusters restored the latest of those backups and the backups of the old release, and completed a restore that the old release had begun.
- **Separate runs** upgraded with a dead node, which needs `cluster accept-disks --without-node`, and without free space, after which the old release still starts.

The manual lacked two steps, which it now has. A return to `027f131` needs `cluster accept-disks`, and a restore that 0.1.0 has begun needs `--overwrite`.

The examples of the manual of `027f131` work unchanged. Of its Python tests, without those of the dashboard, 228 pass and 18 fail:

| Tests | Cause |
|---|---|
| 6 | `meshvm.testing.Store` raises no `ConflictError`, as the changelog says. |
| 4 | Each cell of a pandas `object` column is converted by itself, as the changelog says. |
| 6 | Commands have more options, and HTTP requests and responses have more members. |
| 2 | They were expected to fail, and now pass. |

## The release's code

On `929a6337`, 171 of the 177 scripts exit with 0 at the first run. The other six are the contract, the two superseded and the three outdated ones above. One upgrade from each of the three releases, with kills, passed too.
