# Journal

`decisions/` has one file per design decision, with every option that was tried and its numbers. `bugs/` has the cause,
the fix and the test of each bug. An entry describes the code of its time; [the manual](../README.md#documentation)
describes the present. `scripts/index_journal.py` writes this index.

## Decisions

- [Atomic programs](decisions/atomic.md)
- [Jobs in backups](decisions/backup-jobs.md)
- [Running programs in backups](decisions/backup-running-programs.md)
- [Balancing replicas by bytes and leaders by load](decisions/balancing.md)
- [Batching rounds](decisions/batching.md)
- [The benchmark harness and the baseline](decisions/benchmarks.md)
- [Imports on the nodes](decisions/bulk-import.md)
- [Calls under overload: refusal and start timeouts](decisions/call-overload.md)
- [Calls](decisions/calls.md)
- [The change feed](decisions/change-feed.md)
- [Second reading of tests that were changed after they failed](decisions/changed-tests.md)
- [Checking the promises from outside](decisions/chaos.md)
- [One check of a directory for the client and the nodes](decisions/checked-directories.md)
- [Children](decisions/children.md)
- [Classes, special methods and the library in Python](decisions/classes.md)
- [Typing CSV cells](decisions/client-csv.md)
- [The client through failovers and crashes](decisions/client-failover.md)
- [Large imports through a client](decisions/client-imports.md)
- [The production client in the simulator](decisions/client-in-the-simulator.md)
- [The client's launch path](decisions/client-launch-path.md)
- [Limits on what clients take from a node](decisions/client-limits.md)
- [Combined values](decisions/combining.md)
- [Compatibility: formats, execution and the input's hash](decisions/compatibility.md)
- [The compiler](decisions/compiler.md)
- [When `put` conflicts: the cases](decisions/conflict-cases.md)
- [Consistent export](decisions/consistent-export.md)
- [The structure of the core](decisions/core-structure.md)
- [The cost of a stop between hosts](decisions/cost-between-hosts.md)
- [Cluster version 5 leaves the throughput unchanged, and slows a lone program](decisions/cost-of-version-5.md)
- [CPU per stop, and the roofline of the main job](decisions/cpu-per-stop.md)
- [The custody chain, and what a checkpoint writes](decisions/custody-chain.md)
- [The hop: one replicated commit per stop](decisions/custody-protocol.md)
- [The dashboard](decisions/dashboard.md)
- [Delegates for hot partitions](decisions/delegates.md)
- [The dependency audit](decisions/dependencies.md)
- [The format of records, inputs and results](decisions/documents.md)
- [Failover under full load](decisions/failover.md)
- [The demo's first run](decisions/first-run.md)
- [What the correctness fixes cost](decisions/fix-costs.md)
- [Admission and the hot partition](decisions/flow-control.md)
- [What the fixes of format version 4 cost](decisions/format-4-costs.md)
- [Full disks](decisions/full-disks.md)
- [A benchmark of 3 billion records on a client of 32 GiB](decisions/full-size-benchmark.md)
- [Gateways](decisions/gateways.md)
- [History and undo](decisions/history-and-undo.md)
- [Naming the hottest partitions](decisions/hot-partition-metrics.md)
- [Non-finite floats over HTTP](decisions/http-non-finite-floats.md)
- [The cost of an idle node](decisions/idle-cost.md)
- [A fencing token for imports](decisions/import-fencing-token.md)
- [A child imports the file of its function, and repeats no other import of its parent's functions](decisions/imports-of-children.md)
- [Previews: requesting a stop's input while the stop before it commits](decisions/input-previews.md)
- [The identity of jobs across rollbacks, recoveries and restores](decisions/job-identity.md)
- [Keepalives](decisions/keepalives.md)
- [One policy for each key space](decisions/key-space-policy.md)
- [Small jobs beside millions of programs](decisions/large-jobs.md)
- [Stores that are larger than memory](decisions/large-stores.md)
- [Late copies of requests](decisions/late-requests.md)
- [Launching the longest programs first](decisions/launch-order.md)
- [The launch window](decisions/launch-window.md)
- [Moving leaders away from a hot shard](decisions/leader-balancing.md)
- [The leader's path, and what followers apply](decisions/leader-path.md)
- [Deterministic floating-point functions](decisions/library-math.md)
- [The library modules: libraries, gas and testing](decisions/library-modules.md)
- [The log: zeros ahead, and direct writes](decisions/log-writes.md)
- [Lost paths and zones](decisions/lost-paths.md)
- [Shards that have lost two disks](decisions/lost-shards.md)
- [Moving replicas when no disk can be trusted](decisions/membership.md)
- [Holding a node within its memory budget](decisions/memory-budget.md)
- [Exhaustive models of custody transfer and of rejoin](decisions/model.md)
- [One machine: `scan`, `hot` and the other shapes](decisions/one-machine.md)
- [Replacing an output file](decisions/output-files.md)
- [Parquet and compressed files](decisions/parquet.md)
- [One-machine measurements of the first release](decisions/performance-first-release.md)
- [Persisted operations](decisions/persisted-operations.md)
- [Pins: a restart beside a dead node](decisions/pins.md)
- [Retries, parameters, the job list and profiles](decisions/pipelines.md)
- [Moving the state or fetching the partition](decisions/placement.md)
- [Priorities and pauses](decisions/priorities.md)
- [The Python client as an extension module](decisions/python-binding.md)
- [Read caches: stops without writes on a hot partition](decisions/read-caches.md)
- [The sorted files of the record store](decisions/record-files.md)
- [Records in sorted files](decisions/record-store.md)
- [Leaving the input at the home](decisions/remote-input.md)
- [Raft groups without Raft's timers](decisions/replication.md)
- [Restarts beside a dead node](decisions/restarts.md)
- [Rolling upgrades](decisions/rolling-upgrades.md)
- [Routing: a grid, two-way connections and a shared schedule](decisions/routing.md)
- [Run-ahead: the home finds the parts of an input before the stops need them](decisions/run-ahead.md)
- [Scale: relays and retry rates](decisions/scale.md)
- [Scans, the library, and the three interfaces](decisions/scans-and-library.md)
- [Several input files](decisions/several-files.md)
- [Launch inputs in shared memory](decisions/shared-inputs.md)
- [The deterministic simulator](decisions/simulator.md)
- [Slices that overrun](decisions/slice-overruns.md)
- [Slow homes and slow relays on 400 machines](decisions/slow-homes.md)
- [Slow nodes: a comparison instead of thresholds](decisions/slow-nodes.md)
- [Admitting entries and checkpoints to a full disk](decisions/space-admission.md)
- [An audit beside a stalled shard](decisions/stalled-witnesses.md)
- [Storage: the log's write path, and LMDB](decisions/storage.md)
- [Submissions](decisions/submissions.md)
- [Sweeps on the nodes](decisions/sweeps.md)
- [Where the time of the main job goes](decisions/time-account.md)
- [What the time of day may decide](decisions/time-of-day.md)
- [Timeouts under load](decisions/timeouts.md)
- [Where named tokens live](decisions/tokens.md)
- [Running the top level once](decisions/top-level-snapshot.md)
- [Program traces](decisions/traces.md)
- [Transport and the node's threads](decisions/transport.md)
- [Two syncs per hop instead of four](decisions/two-syncs-per-hop.md)
- [Names that may be unbound](decisions/unbound-names.md)
- [Unconfirmed shards](decisions/unconfirmed-shards.md)
- [Undoing jobs in reverse order](decisions/undo-in-reverse-order.md)
- [Resharding is built, but not released](decisions/unreleased-resharding.md)
- [Backups at a URL](decisions/url-backups.md)
- [VM: the interpreter](decisions/vm-interpreter.md)
- [VM: packed images](decisions/vm-packed-images.md)
- [The read set: checking writes by key](decisions/vm-read-set.md)
- [VM: the cost of a scanned record and of a stop](decisions/vm-scan-cost.md)
- [VM: the cost of a stop for programs of other shapes](decisions/vm-shapes.md)
- [VM: the format of the execution state](decisions/vm-state.md)
- [Each program keeps the VM version of its first stop](decisions/vm-version-per-program.md)
- [Shards wait for a missing node](decisions/waiting-for-a-missing-node.md)
- [Watermarks: evidence per node that a disk has gone back in time](decisions/watermarks.md)
- [Workers for long stops](decisions/workers.md)
- [Detecting a stale write-back](decisions/write-conflicts.md)

## Bugs

- [B1: a hop released an input that the heap still referred to](bugs/B001-released-input-still-referenced.md)
- [B2: a builtin ran again on an iterator that it had drained](bugs/B002-builtin-repeated-on-drained-iterator.md)
- [B3: copies of a stale record overwrote a committed change](bugs/B003-copy-evades-conflict-error.md)
- [B4: `put_many` erased the attributes of an instance of a dict subclass](bugs/B004-put-many-erases-attributes.md)
- [B5: programs completed with another value than CPython's](bugs/B005-silent-cpython-differences.md)
- [B6: some of CPython's own tests failed other than by `UnsupportedError`](bugs/B006-cpython-test-suite-failures.md)
- [B7: objects that a program could not read counted toward its state](bugs/B007-unreadable-objects-in-state.md)
- [B8: programs that are cheap in CPython exceeded a default limit](bugs/B008-valid-programs-exceed-limits.md)
- [B9: an edited default argument counted as the same code](bugs/B009-changed-default-argument.md)
- [B10: an unnamed run duplicated a running job](bugs/B010-running-job-released.md)
- [B11: Ctrl-C near the end of a Python run released the job](bugs/B011-python-interrupt-releases-job.md)
- [B12: a run that was killed near its last commit ran again (fixed for Python), and B140](bugs/B012-killed-near-last-commit.md)
- [B13: an interrupted `job cancel` lifted `--rate`](bugs/B013-cancel-lifts-rate.md)
- [B14: HTTP routes ignored parameters and bodies](bugs/B014-http-ignores-parameters.md)
- [B15: retention deleted a job during its undo](bugs/B015-retention-deletes-undo.md)
- [B16: retention deleted the inputs of an interrupted job](bugs/B016-retention-deletes-inputs.md)
- [B17: `job cancel`, then `job retry --detach`, left programs cancelled](bugs/B017-retry-skips-cancelled-launches.md)
- [B18: a second retry repeated writes without `--repeat-writes`](bugs/B018-retry-forgets-writes.md)
- [B19: a retry or repeated run succeeded without the results that a recovery had abandoned](bugs/B019-retry-hides-abandoned.md)
- [B20: a script that dropped a `run` iterator executed its job only once](bugs/B020-dropped-run-iterator.md)
- [B21: `job.retry(parameters=None)` replaced the parameters with null](bugs/B021-python-retry-drops-parameters.md)
- [B22: a failed job that was being deleted was listed as completed](bugs/B022-list-shows-deleted-job-completed.md)
- [B23: a run waited for its own heartbeats](bugs/B023-run-waits-for-itself.md)
- [B24: the client aborted when its stderr had no reader](bugs/B024-closed-stderr-aborts.md)
- [B25: A replaced machine that returns forms a second quorum](bugs/B025-replaced-machine-returns.md)
- [B26: a read that had waited for a lock returned a state that never existed](bugs/B026-deferred-read-misses-commit.md)
- [B27: a late copy of `job retention` reverted a later setting](bugs/B027-late-retention-request.md)
- [B28: One flipped bit in `node.json` stalls the metadata shard](bugs/B028-metadata-checksum.md)
- [B29: host names of different clusters were accepted](bugs/B029-host-names-of-two-clusters.md)
- [B30: a recovery made a revoked token valid again](bugs/B030-recovery-restores-revoked-token.md)
- [B31: `token revoke` succeeded while nodes still accepted the token](bugs/B031-revocation-with-pending-nodes.md)
- [B32: A host that fails during a move within it stalls the shard](bugs/B032-host-failure-during-move.md)
- [B33: After a rollback, a new program gets another program's result](bugs/B033-result-of-a-lost-launch.md)
- [B34: After a rollback, an open result stream repeats and omits results](bugs/B034-result-stream-after-rollback.md)
- [B35: After a rollback, two replicas exit at every start](bugs/B035-exit-on-a-lost-launch.md)
- [B36: A rollback without evidence loses confirmed writes](bugs/B036-restored-directories.md)
- [B37: A delayed message cancels the mark of an unconfirmed shard](bugs/B037-delayed-confirmation.md)
- [B38: A recovery drops committed stops that its disk has](bugs/B038-recovery-drops-stops.md)
- [B39: a late copy of `node resume` reverted a drain](bugs/B039-late-membership-change.md)
- [B40: late launches left a running job listed as interrupted](bugs/B040-late-launch-outdates-list.md)
- [B41: a late request of a failed run created a job](bugs/B041-late-claim-creates-job.md)
- [B42: `job undo --dry-run` misses a conflict with a committed atomic program](bugs/B042-dry-run-misses-commit.md)
- [B43: a client with one address uses whichever cluster has that port](bugs/B043-one-address-other-cluster.md)
- [B44: after a restore, a surviving client runs another job's program](bugs/B044-job-number-after-restore.md)
- [B45: an incomplete restore accepts calls and overwrites their writes](bugs/B045-call-during-restore.md)
- [B46: a restore reopens undone and deleted jobs](bugs/B046-restore-reopens-jobs.md)
- [B47: `restore --overwrite` loads records without their launches](bugs/B047-restore-of-later-backup.md)
- [B48: a late batch of an interrupted restore overwrites later writes](bugs/B048-late-restore-batch.md)
- [B49: jobs run during an incomplete restore of a 0.1.0 backup](bugs/B049-interrupted-version-1-restore.md)
- [B50: the repeat of an interrupted run started a second job after an upgrade](bugs/B050-repeat-after-upgrade.md)
- [B51: a refused undo has reverted records](bugs/B051-refused-undo-reverts.md)
- [B52: an undo after a restore reports false conflicts](bugs/B052-false-conflicts-after-restore.md)
- [B53: a backup has the results of a cancellation without the cancellation](bugs/B053-half-of-a-cancellation.md)
- [B54: `job changes` omits surviving changes after a recovery](bugs/B054-changes-after-recovery.md)
- [B55: `backup` does not end while a job keeps writing](bugs/B055-backup-under-write-load.md)
- [B56: `job undo` does not end while another job keeps writing](bugs/B056-undo-under-write-load.md)
- [B57: `job delete` does not end during a fast import](bugs/B057-purge-during-import.md)
- [B58: `export --allow-inconsistent` omits available shards](bugs/B058-inconsistent-export-stops-early.md)
- [B59: a failed inconsistent export left an unreadable file](bugs/B059-inconsistent-export-unreadable.md)
- [B60: one large purge delayed all retention](bugs/B060-purge-blocks-retention.md)
- [B61: deleting a job while its inputs are read ends nodes](bugs/B061-read-of-half-purged-job.md)
- [B62: a valid Parquet upload aborted the node](bugs/B062-parquet-upload-aborts-node.md)
- [B63: lookups of absent keys before a large record deposed every leader](bugs/B063-absent-key-hashes-next-value.md)
- [B64: reads of a record with many pending adds deposed every leader](bugs/B064-pending-adds-quadratic.md)
- [B65: many scan locks made writes quadratic](bugs/B065-scan-locks-quadratic.md)
- [B66: the bounds of scans made a log entry too large to send](bugs/B066-scan-bounds-not-counted.md)
- [B67: two exports made an atomic commit too large to send](bugs/B067-commit-exceeds-frame.md)
- [B68: lock waiters deadlocked with their holders under memory pressure](bugs/B068-blocked-states-fill-inbox.md)
- [B69: jobs with large modules evicted each other and took gigabytes](bugs/B069-module-cache-thrashing.md)
- [B70: hundreds of concurrent exports block each other](bugs/B070-concurrent-exports.md)
- [B71: the claims of lock waiters caused elections](bugs/B071-waiter-claims-examined-repeatedly.md)
- [B72: a long class name made `isinstance` slow without gas](bugs/B072-long-class-name-blocks-core.md)
- [B73: after a restart, a node's atomic programs starved older ones](bugs/B073-restart-resets-priority.md)
- [B74: a preempted long stop starved](bugs/B074-preempted-stop-starves.md)
- [B75: a stop behind another job's long stop could not be cancelled](bugs/B075-parked-stop-not-cancelled.md)
- [B76: a late `1,250` became 1250](bugs/B076-csv-late-decimal-comma.md)
- [B77: an INT96 timestamp of 9999 became 1816](bugs/B077-parquet-int96-wraps.md)
- [B78: a signal to a pipeline stored a truncated row](bugs/B078-pipeline-signal-partial-row.md)
- [B79: one `;` chose the delimiter of a file without a header](bugs/B079-headerless-csv-delimiter.md)
- [B80: a pandas index of consecutive numbers was dropped](bugs/B080-pandas-range-index.md)
- [B81: extension types were stored as their physical values](bugs/B081-extension-types-misread.md)
- [B82: Ctrl-C in a generator dropped the rows that it had yielded](bugs/B082-generator-exit-drops-rows.md)
- [B83: a row that resembled the header was skipped](bugs/B083-csv-row-like-header.md)
- [B84: one part of concatenated Parquet files was stored](bugs/B084-concatenated-parquet.md)
- [B85: a title was taken as the header](bugs/B085-csv-title-as-header.md)
- [B86: `10.120.130.140` became an int](bugs/B086-csv-dotted-codes.md)
- [B87: a slow feed changed the type of a column](bugs/B087-csv-feed-changes-type.md)
- [B88: a column option wrapped the values of an export](bugs/B088-table-value-wrapped.md)
- [B89: an HTTP export and its import turn NaN and infinities into strings](bugs/B089-http-export-non-finite-floats.md)
- [B90: over HTTP/1.0, a truncated export looks complete](bugs/B090-http-1-0-truncated-export.md)
- [B91: Python aborted at exit after a failed import of a batch reader](bugs/B091-batch-reader-aborts-python.md)
- [B92: `testing.Store` refused an `add` whose field name came from a record](bugs/B092-test-store-differs-from-cluster.md)
- [B93: a Polars column of only `None` was refused](bugs/B093-polars-null-column.md)
- [B94: the rows of a slow generator waited for 512 KiB](bugs/B094-slow-generator-not-stored.md)
- [B95: an undocumented timeout ends an HTTP feed that is idle for 60 s](bugs/B095-http-feed-idle-timeout.md)
- [B96: a rebuild over a slow link never ended](bugs/B096-snapshot-on-slow-link.md)
- [B97: the audit of 4,000 shards never ended](bugs/B097-audit-of-many-shards.md)
- [B98: a cut link in a grid line of two nodes stalled hops](bugs/B098-two-node-grid-line.md)
- [B99: an upload expired at a low rebuild rate](bugs/B099-snapshot-upload-expiry.md)
- [B100: followers copied snapshots for ever](bugs/B100-snapshot-storm.md)
- [B1000: A cluster refuses its own backup if it has folded a result after the cut](bugs/B1000-restore-refuses-a-result-folded-after-the-cut.md)
- [B1001: A restore after a recovery omits the combined values](bugs/B1001-restore-omits-lost-combined-values.md)
- [B1002: A separate retry makes the folded values of a job unreadable](bugs/B1002-separate-retry-strands-folded-values.md)
- [B1003: Large results fill the disks, and all nodes exit](bugs/B1003-results-in-the-log-overflow-the-disk.md)
- [B1004: A merge takes the space that a checkpoint needs](bugs/B1004-merge-takes-the-space-of-a-checkpoint.md)
- [B1005: Long stops go on while their shard is paused, and all nodes exit](bugs/B1005-long-stops-ignore-a-paused-shard.md)
- [B101: a leader whose reads hung kept its shard](bugs/B101-hung-reads.md)
- [B1015: A large import fails when its temporary directory becomes full](bugs/B1015-import-fails-on-a-full-temporary-directory.md)
- [B1016: The weight of a large shard outlasts an import, which fills the other disks](bugs/B1016-replica-weight-outlasts-an-import.md)
- [B1017: One large partition leaves half of a small cluster almost without work](bugs/B1017-large-shard-idles-half-of-a-cluster.md)
- [B1018: The only shard of a node counts as hot under an even load](bugs/B1018-only-shard-of-a-node-counts-as-hot.md)
- [B1019: Leaders oscillate under a constant load](bugs/B1019-leaders-oscillate-under-a-constant-load.md)
- [B102: a replica with a hung log counted as healthy](bugs/B102-status-ignores-hung-log.md)
- [B103: `ok-to-stop` ignored a cut link](bugs/B103-ok-to-stop-cut-link.md)
- [B104: After a snapshot, an older store stops a node at every start](bugs/B104-old-store.md)
- [B1045: The snapshots of restored feeds take all cuts](bugs/B1045-restored-feeds-take-all-cuts.md)
- [B105: one cut link stopped log truncation](bugs/B105-cut-link-retains-log.md)
- [B106: `node remove` did not end during an outage](bugs/B106-removal-in-outage.md)
- [B1060: a little work of a higher priority stalled the lower ones](bugs/B1060-throttle-without-backlog.md)
- [B107: an empty node without replicas never got the map](bugs/B107-empty-node-without-map.md)
- [B1070: an overloaded node with an old disk repeats its takeover without end](bugs/B1070-endless-takeover.md)
- [B1071: a restore loads the id blocks of a job that its backup lacks](bugs/B1071-id-blocks-of-later-jobs.md)
- [B108: a client took no detour while another replica was down](bugs/B108-client-detour-second-replica.md)
- [B1085: The simulator rejects an early stop of the old release](bugs/B1085-simulator-rejects-an-early-stop-of-the-old-release.md)
- [B109: a client stayed blocked after a partition had healed](bugs/B109-client-late-after-partition.md)
- [B110: A delayed duplicate of a rejoin answer stalls a shard that has lost nothing](bugs/B110-duplicate-rejoin-answer.md)
- [B111: uploads used up the readers of the store](bugs/B111-snapshot-readers.md)
- [B112: a node that received no large packets kept its shards](bugs/B112-mtu-black-hole.md)
- [B113: a drain did not end if the new node was slow](bugs/B113-slow-learner.md)
- [B1130: A later job hides that shard 0 has lost a job](bugs/B1130-later-job-hides-the-loss-of-shard-0.md)
- [B1131: The first colocated job reuses the number of a lost one](bugs/B1131-first-colocated-job-reuses-a-lost-number.md)
- [B1132: A repeated sweep reports the results of other runs](bugs/B1132-repeated-sweep-reports-other-runs.md)
- [B1133: DuckDB refuses the export of a dict whose only key is empty](bugs/B1133-duckdb-refuses-a-struct-without-a-name.md)
- [B1134: The deletion of a separate retry silently prevents an undo](bugs/B1134-deletion-of-a-retry-prevents-an-undo.md)
- [B1135: A recovery omits a lost shard whose old replica still rejoins](bugs/B1135-recovery-omits-a-rejoining-shard.md)
- [B114: the first placement on unequal hosts stayed unbalanced](bugs/B114-first-placement.md)
- [B115: the rotation of credentials ended a running command](bugs/B115-rotation-ends-running-client.md)
- [B116: a removed node was ready after a restart](bugs/B116-removed-node-is-ready.md)
- [B117: `/readyz` was 200 on a node that was far behind](bugs/B117-ready-while-behind.md)
- [B1175: the floor of a learner stalls its shard after the loss of the leader's disk](bugs/B1175-floor-of-a-learner-stalls-the-shard.md)
- [B118: compiling 500 KB of source took gigabytes](bugs/B118-compiler-memory-exhaustion.md)
- [B119: a Parquet download of one nested record took 2 GiB](bugs/B119-parquet-output-memory.md)
- [B1195: an import or a run of a URL waits twice its timeout for a paused node](bugs/B1195-page-timeout-counts-twice.md)
- [B120: catching up took memory without a limit](bugs/B120-catch-up-memory.md)
- [B1205: a request waited 10 s for a leader that was cut off, although a follower could reach it](bugs/B1205-one-detour-per-request.md)
- [B1206: the log did not shrink with a small `--checkpoint-log-size`](bugs/B1206-log-segment-exceeds-checkpoint-size.md)
- [B1207: `run` copied all program ids for their upload](bugs/B1207-copy-of-all-ids.md)
- [B121: `repr` of a cyclic exception took gigabytes](bugs/B121-cyclic-exception-repr-memory.md)
- [B122: one stop on a partition with a long name took 2 GiB](bugs/B122-partition-name-not-counted.md)
- [B123: finished jobs kept their pooled heaps](bugs/B123-finished-jobs-keep-heaps.md)
- [B1237: `meshvm chaos` checks the output of commands that have timed out](bugs/B1237-chaos-checks-the-output-of-timed-out-commands.md)
- [B124: uploads are admitted by their size on the wire, and take over 1 GiB](bugs/B124-http-upload-memory.md)
- [B1245: A failed bulk operation discards the report of `bench full-size`](bugs/B1245-failed-bulk-operation-discards-the-benchmark-report.md)
- [B1246, B1333: `meshvm chaos` rejects a right `gas_exhausted` result](bugs/B1246-chaos-rejects-a-right-gas-exhaustion.md)
- [B125: 150 stalled downloads take seven times the budget](bugs/B125-http-stalled-downloads.md)
- [B1255: a lost deletion hides a lost retry](bugs/B1255-purged-origin-of-a-lost-retry.md)
- [B1256: the repeat of a killed `job retry` is refused](bugs/B1256-repeated-retry-is-refused.md)
- [B126: a failover indexed millions of small records](bugs/B126-failover-indexing.md)
- [B1265: the finalizer of a pool's worker revokes the delivery that it has recorded](bugs/B1265-finalizer-revokes-a-delivery.md)
- [B127: 520 waiting compressed downloads block a node's HTTP API](bugs/B127-http-compressed-downloads-block.md)
- [B128: 64 slow HTTP feeds block every other import on their node](bugs/B128-http-slow-feeds-block-imports.md)
- [B129: five long calls with large inputs block all calls on their node](bugs/B129-http-large-calls-block-calls.md)
- [B130: an insert rewrote the whole next value](bugs/B130-insert-rewrites-next-value.md)
- [B1300: a recovery runs a finished backup again, which deletes later restore points](bugs/B1300-recovery-reruns-a-backup.md)
- [B1301: a recovery resumes a cancelled import](bugs/B1301-recovery-revives-a-cancelled-import.md)
- [B1302: a restore forgets the ids of operations](bugs/B1302-restore-forgets-operation-ids.md)
- [B1303: a recovery forgets the ids of operations without asking](bugs/B1303-recovery-forgets-operation-ids.md)
- [B1304: a restore and an import of a URL leave a mix of both](bugs/B1304-restore-splits-a-url-import.md)
- [B1305: one large parent makes a backup impossible to restore](bugs/B1305-large-state-makes-a-backup-unrestorable.md)
- [B1306: `restore URL` drops the partition lists of sweeps](bugs/B1306-url-restore-drops-sweep-lists.md)
- [B1307: after a recovery and a restore, the repeat of a finished sweep fails](bugs/B1307-restore-omits-lost-sweep-lists.md)
- [B1308: a feed lacks the first writes after a recovery](bugs/B1308-feed-misses-writes-after-a-recovery.md)
- [B1309: `job retry` repeats a lost retry whose writes an import has brought back](bugs/B1309-import-hides-a-lost-retry.md)
- [B131: With a small budget, a huge job delays a small one by seconds](bugs/B131-burst-after-checkpoint.md)
- [B1310: after a recovery, a combined job reports a wrong total as complete](bugs/B1310-total-omits-a-lost-run.md)
- [B1311: One wrong clock makes the retention delete new jobs](bugs/B1311-clock-expires-new-jobs.md)
- [B1312: After a wrong clock at `cluster init`, an old directory stops the current nodes](bugs/B1312-clock-selects-the-founding.md)
- [B1313: every local user can read a backup at a `file://` URL](bugs/B1313-url-backup-readable-by-others.md)
- [B1314: `list.sort(key=...)` removed the ETag, and `put` lost an update](bugs/B1314-sort-with-key-removes-etag.md)
- [B1315: a `scan` after a `get` disabled the check of `delete`](bugs/B1315-scan-disables-check-of-delete.md)
- [B1316: a child ran its function's module without the package](bugs/B1316-child-skips-imports-of-its-parent.md)
- [B1317: each child repeated the writes and the output of a top level](bugs/B1317-children-repeat-top-level-writes.md)
- [B1318: a child's uncatchable error became a catchable `ChildError`](bugs/B1318-parent-catches-uncatchable-error.md)
- [B1319: a combined value has an arbitrary part of a later run](bugs/B1319-combined-value-has-part-of-a-later-run.md)
- [B132: a trace still says `failed` after a retry](bugs/B132-dashboard-stale-trace.md)
- [B1320: a refused run cancels a sweep, and launches its own inputs](bugs/B1320-refused-run-changes-its-job.md)
- [B1321: a cancelled sweep reports 0 launches after its programs have written](bugs/B1321-sweep-reports-zero-launches.md)
- [B1322: an empty object with the name of a directory hid its files](bugs/B1322-empty-object-hides-directory.md)
- [B1323: a partition of a Delta table was imported with its deleted rows](bugs/B1323-partition-of-a-table.md)
- [B1324: a damaged manifest turned off the checks of an export](bugs/B1324-damaged-export-manifest.md)
- [B1325: the files of a failed export were imported as if they were complete](bugs/B1325-export-without-manifest.md)
- [B1326: exports of two clusters to one directory both succeeded](bugs/B1326-two-exports-share-a-directory.md)
- [B1327: a numeric column that was empty in one file was `""` there, and `null` elsewhere](bugs/B1327-column-that-is-empty-in-one-file.md)
- [B1328: a file that was replaced during its import gave a mix of two versions](bugs/B1328-replaced-file-with-equal-time.md)
- [B1329: the URL `a//b` read the object `a/b`](bugs/B1329-double-slash-in-a-key.md)
- [B133: the dashboard shows 9,000 programs per second at a rate of 100](bugs/B133-dashboard-rate-spike.md)
- [B1330: An interrupted iterator skips rows](bugs/B1330-interrupted-iterator-skips-rows.md)
- [B1331: A forked child gets its parent's buffered rows](bugs/B1331-forked-child-reads-buffered-rows.md)
- [B1332: A feed reports unchanged records after 16 MiB of old values](bugs/B1332-feed-reports-unchanged-records.md)
- [B1334: `meshvm chaos` exceeds the promises on three nodes, and keeps no evidence of a stall](bugs/B1334-chaos-exceeds-the-promises-and-keeps-no-evidence.md)
- [B1335: A kill during the creation of a segment leaves an uncertain log](bugs/B1335-kill-during-segment-creation.md)
- [B1336: `job delete` on full disks ends every node, and again at each start](bugs/B1336-job-delete-fills-a-full-disk.md)
- [B1337: `feed delete` on full disks ends every node, and again at each start](bugs/B1337-feed-delete-fills-a-full-disk.md)
- [B1338: Deleting a job with queued programs fills a paused disk](bugs/B1338-queued-programs-fill-a-paused-disk.md)
- [B1339: Deleting wide trees fills a paused disk](bugs/B1339-queued-children-fill-a-paused-disk.md)
- [B134: old figures of the dashboard look current](bugs/B134-dashboard-old-figures.md)
- [B1340: Joins ignore the disk pause](bugs/B1340-joins-ignore-the-disk-pause.md)
- [B1341: A merge that cannot end keeps a node below half its reserve](bugs/B1341-merge-stores-new-records-twice.md)
- [B1342: Three snapshot downloads share the free space, and none ends](bugs/B1342-snapshots-share-the-free-space.md)
- [B1345: `cluster compact` never returns beside an import](bugs/B1345-requested-merge-is-forgotten.md)
- [B135: shared traces, unusual ids and tracebacks after a retry](bugs/B135-dashboard-links.md)
- [B1356: Deleting 1 GB of cold results blocks a node for 48 s](bugs/B1356-purge-reads-all-results.md)
- [B1358: Dropping an old table reads all its values in one checkpoint](bugs/B1358-dropping-a-table-reads-its-values.md)
- [B136: `cluster init` founds a shard that has lost its first commit](bugs/B136-founding-over-a-lost-commit.md)
- [B137: a job that is repeated after the restore of a 0.1.0 backup writes again](bugs/B137-repeat-after-version-1-restore.md)
- [B1374: `POST /v1/imports` refused every import option](bugs/B1374-http-url-import-options.md)
- [B1377: a backup fails beside `lost+found`, and deletes the files of other programs](bugs/B1377-backup-deletes-files-of-other-programs.md)
- [B1379: a directory with only markers imported nothing, and succeeded](bugs/B1379-directory-of-markers.md)
- [B138: a panic of the VM dropped writes of a program that was not reported aborted](bugs/B138-panic-drops-writes.md)
- [B1383: imports over HTTP and from Python lacked their warnings](bugs/B1383-import-warnings-missing.md)
- [B1388: The count of `bench atomic-conflict` depends on the machine's load](bugs/B1388-conflict-benchmark-depends-on-load.md)
- [B139: an upgrade changes the semantics and gas of programs in flight](bugs/B139-upgrade-changes-programs-in-flight.md)
- [B1400: a recovery or a restore loses a writer's fence](bugs/B1400-lost-fence-of-a-writer.md)
- [B1401: a restore stores catalog values without decoding them](bugs/B1401-restore-stores-malformed-catalog-values.md)
- [B1402: a job counts as complete after the catalog has lost its first call](bugs/B1402-recovered-catalog-lacks-the-first-call.md)
- [B1403: a recovery brings back a retention that was turned off](bugs/B1403-recovery-reverts-the-retention.md)
- [B1404: a backup that is open when a restore begins gets that restore's history](bugs/B1404-backup-gets-the-history-of-a-restore.md)
- [B1405: `restore --overwrite` loads writes that `job retry` then repeats](bugs/B1405-restore-loads-writes-of-a-cancelled-program.md)
- [B1406: a backup of format version 4 has the content of version 5](bugs/B1406-format-4-backup-has-version-5-content.md)
- [B1407: the retention deletes the new results of a retry](bugs/B1407-retry-does-not-restart-job-age.md)
- [B1408: `cluster recover` reports a retention as off that an old survivor keeps](bugs/B1408-recovery-from-a-node-of-the-previous-release.md)
- [B1409: a restore by the previous client drops the ids of operations](bugs/B1409-previous-client-restores-no-operation-ids.md)
- [B141: an atomic program's budgets apply to each attempt](bugs/B141-budget-per-attempt.md)
- [B1410: an interrupted `cluster init` leaves the cluster at version 4](bugs/B1410-interrupted-init-stays-at-version-4.md)
- [B142: A stop on a read cache misses a write that precedes its arrival](bugs/B142-cached-stop-misses-write.md)
- [B1420: A lost uncommitted entry stalls its shard until a recovery](bugs/B1420-floor-of-a-lost-uncommitted-entry.md)
- [B1421: A join trusts the founding map of an empty seed](bugs/B1421-join-trusts-a-founding-map.md)
- [B1422: An empty founder answers a valid named token with 401](bugs/B1422-empty-node-refuses-a-valid-token.md)
- [B143: a repeated call reported `aborted` after a retry had applied its writes](bugs/B143-call-ignores-retry.md)
- [B144: a corrupt gzip file stored wrong rows before it failed](bugs/B144-corrupt-gzip-stores-rows.md)
- [B1440: some plain copies of a dict had no ETag](bugs/B1440-copies-of-dicts-lose-etag.md)
- [B1441: the iterator of an `OrderedDict` missed a multiple of 8,192 changes](bugs/B1441-ordered-dict-iterator-misses-changes.md)
- [B1445: a child replayed an import without the configuration that preceded it](bugs/B1445-child-replays-import-before-its-configuration.md)
- [B1446: children failed in an import that only their parent used](bugs/B1446-child-replays-import-that-only-main-uses.md)
- [B1447: a child's replay of a top-level read hid a conflict](bugs/B1447-replayed-read-hides-conflict.md)
- [B1448: a value that was refilled from an equal read conflicted with the program's own write](bugs/B1448-refill-conflicts-with-own-write.md)
- [B1449: a dict that an `OrderedDict` had refreshed got a false conflict](bugs/B1449-refreshed-ordered-dict-conflicts.md)
- [B145: data rows above the header were skipped as titles](bugs/B145-csv-data-above-header.md)
- [B1450: the message of a large exception underflowed the gas reserve](bugs/B1450-exception-message-underflows-gas-reserve.md)
- [B1451: the selected replay of imports and its digests broke seven working programs](bugs/B1451-digests-of-imports-break-working-programs.md)
- [B146: a second header with other columns was stored as data](bugs/B146-csv-second-header.md)
- [B1460: the uncommitted files of Spark and unfinished uploads were imported](bugs/B1460-uncommitted-files-of-spark.md)
- [B1461: a truncated listing without a token was taken for a complete one](bugs/B1461-truncated-listing.md)
- [B1462: `export --output URL/x.jsonl` wrote Parquet](bugs/B1462-export-ignores-extension.md)
- [B1463: a symbolic link that was replaced after its check led out of a `file://` location](bugs/B1463-replaced-symbolic-link.md)
- [B1464: a mistyped `--column-type` was ignored for JSON Lines](bugs/B1464-mistyped-column-type.md)
- [B1465: the late upload of a node that was killed stayed in its export](bugs/B1465-late-upload-of-a-killed-node.md)
- [B1466: a corrupt compressed HTTP body or redirected file stored wrong rows before it failed](bugs/B1466-corrupt-compressed-body.md)
- [B1467: the Arrow stream of another library was read unchecked](bugs/B1467-arrow-stream-of-another-library.md)
- [B1468: a row ran twice if a digit followed the decimal in its id template](bugs/B1468-digit-after-a-decimal-id.md)
- [B1469: a number in a CSV column that was empty in the first 8 MiB was stored as text](bugs/B1469-number-after-an-empty-sample.md)
- [B147: A directory that returns after a recovery stalls the cluster](bugs/B147-directory-returns-after-recovery.md)
- [B1470: the Parquet output of a combined value had no shape column](bugs/B1470-combined-value-without-shape.md)
- [B1471: a row of `--inputs URL` ran twice with another scale of its decimal id](bugs/B1471-converted-ids-of-a-url.md)
- [B1472: during a rolling upgrade, the empty cells of one CSV column became both `""` and `null`](bugs/B1472-two-csv-conversions-in-one-import.md)
- [B1473: one partition of an incomplete Spark table was imported with rows missing](bugs/B1473-partition-of-an-unfinished-table.md)
- [B1474: a job over several CSV files could not be continued after the upgrade](bugs/B1474-csv-job-not-continued-after-upgrade.md)
- [B1475: ordinary directories were refused as tables of Databricks or Iceberg](bugs/B1475-ordinary-directories-refused-as-tables.md)
- [B1476: every import of a `file://` URL failed on clones of one disk image](bugs/B1476-file-url-on-cloned-machines.md)
- [B1477: `import - < rows.jsonl.gz` failed without a writable `TMPDIR`](bugs/B1477-redirected-gzip-needs-tmpdir.md)
- [B148: a failed export replaced the previous one with a valid part](bugs/B148-failed-export-replaces-file.md)
- [B149: flat JSON Lines and tables accepted mixed currencies](bugs/B149-flat-rows-mix-currencies.md)
- [B1490: After `job delete` on a full disk, a node keeps up to 70% of the job's space](bugs/B1490-deletion-frees-only-part-of-a-full-disk.md)
- [B1491: A full node that was down during `job delete` stays full (open)](bugs/B1491-full-node-that-missed-a-deletion-stays-full.md)
- [B1492: The previous release can keep an unused key after a partial checkpoint (open)](bugs/B1492-previous-release-keeps-a-retained-input-key.md)
- [B150: the command that ended last lost its output](bugs/B150-output-of-later-run-lost.md)
- [B1500: `--inputs-from` takes an arbitrary part of a later run](bugs/B1500-inputs-from-takes-part-of-a-later-run.md)
- [B1501: the repeat of a URL run succeeds with the earlier inputs](bugs/B1501-url-repeat-ignores-changed-inputs.md)
- [B1502: a sweep reports the results of a run that joins its job](bugs/B1502-sweep-reports-a-later-run.md)
- [B1503: a repeat whose operation is refused has cancelled the running one](bugs/B1503-refused-repeat-cancels-the-sweep.md)
- [B1505: a failed `combine` of a large value causes elections](bugs/B1505-failed-combine-causes-elections.md)
- [B1506: an unnamed run "shares program ids" with an unrelated job of a URL](bugs/B1506-unrelated-url-job-shares-ids.md)
- [B151: a file with other categories in each row group was refused](bugs/B151-parquet-categories-per-row-group.md)
- [B152: `--decimal-separator ,` multiplied a Parquet decimal by 1,000](bugs/B152-parquet-decimal-with-comma.md)
- [B1520: a prune deletes files that the backup or the restore of another cluster needs](bugs/B1520-clusters-that-share-a-backup-url.md)
- [B1521: a restore point with very many files refuses all later backups](bugs/B1521-large-restore-point-refuses-backups.md)
- [B1522: a prune syncs none of its deletions](bugs/B1522-prune-syncs-no-deletion.md)
- [B1523: A restore that fails after it has begun to write deletes its pin](bugs/B1523-failed-restore-deletes-its-pin.md)
- [B153: a footer that counted no rows imported none](bugs/B153-parquet-zero-row-footer.md)
- [B154: enum members, int keys and empty filters selected something else](bugs/B154-python-enum-arguments.md)
- [B1540: `job changes` omits a part of a committed atomic program](bugs/B1540-changes-omit-a-committed-atomic-program.md)
- [B1541: An undo gives a feed changes for records that keep their values](bugs/B1541-undo-feeds-unchanged-records.md)
- [B1542: A call ignores a changed parameters file](bugs/B1542-call-ignores-a-changed-parameters-file.md)
- [B1543: `meshvm chaos` waits for pins that cannot exist](bugs/B1543-chaos-waits-for-pins-that-cannot-exist.md)
- [B1544: The activation of a version moves the replicas of a new cluster](bugs/B1544-activation-moves-replicas.md)
- [B155: A recovery after a total loss reuses an incarnation](bugs/B155-reused-incarnation.md)
- [B156: `restore` accepts a damaged `backup.json`](bugs/B156-damaged-backup-manifest.md)
- [B1560: The audit misses a lost transfer that a later one has overtaken](bugs/B1560-audit-misses-an-overtaken-transfer.md)
- [B157: a merge from a DataFrame set other rows' fields to null](bugs/B157-dataframe-merge-erases-fields.md)
- [B158: a surviving node refuses the calls of a job that was forgotten and created again](bugs/B158-forgotten-job-blocks-calls.md)
- [B1580: a child runs its function's package before the function has configured it](bugs/B1580-child-runs-its-package-before-its-configuration.md)
- [B159: an idle client did not find the members that replaced all it knew](bugs/B159-idle-client-ignores-addresses.md)
- [B160: an incomplete restore accepts the restore of a backup without jobs](bugs/B160-restore-during-restore.md)
- [B161: an interrupted recovery left jobs with lost results listed as completed](bugs/B161-recovery-keeps-cached-counts.md)
- [B162: a Python client changed its cluster with `MESHVM_ADDRESS`](bugs/B162-python-client-follows-environment.md)
- [B163: after a recovery, a job that had lost calls looked complete](bugs/B163-recovery-hides-lost-calls.md)
- [B164: A log with a damaged record is cut, and its disk is then accepted](bugs/B164-corrupt-log-is-cut.md)
- [B165: The read sets of delegates and caches take gigabytes](bugs/B165-unbounded-read-sets.md)
- [B166: A log that ends before its checkpoint is filled with zeros](bugs/B166-truncated-log.md)
- [B167: three kinds of work far exceeded their gas](bugs/B167-undercharged-library-work.md)
- [B168: an HTTP import accepts bodies that curl has altered](bugs/B168-http-altered-bodies.md)
- [B169: a corrupt gzip file passed for a truncated one](bugs/B169-corrupt-gzip-looks-truncated.md)
- [B170: a corrupt delta-encoded Parquet page aborted the node](bugs/B170-corrupt-delta-page.md)
- [B171: IP addresses beside a `0` became ints](bugs/B171-csv-addresses-with-placeholder.md)
- [B172: late cells of one column used both decimal separators](bugs/B172-csv-late-cells-mix-separators.md)
- [B173: one irregular row hid the data above a header](bugs/B173-csv-irregular-row-above-header.md)
- [B174: a second header with one key title was stored as data](bugs/B174-csv-second-header-one-key.md)
- [B175: the error for mixed currencies named a valid row](bugs/B175-currency-race.md)
- [B176: dicts with different keys lost Arrow's conversions](bugs/B176-mixed-dicts-lose-conversions.md)
- [B177: a refilled work list raised a false ConflictError](bugs/B177-drained-list-false-conflict.md)
- [B178: replacing an export lost its ACL, or failed in a sticky directory](bugs/B178-export-rename-loses-attributes.md)
- [B179: stale items in a current list overwrote a committed change](bugs/B179-list-origin-precedence.md)
- [B180: nulls before a wide dict, and empty lists, still took gigabytes](bugs/B180-parquet-output-sparse-columns.md)
- [B181: the origins of a small value filled the state](bugs/B181-origins-fill-state.md)
- [B182: a table that was sorted in Arrow got wrong keys](bugs/B182-sorted-table-range-index.md)
- [B183: the library could not compare equal timezones](bugs/B183-timezone-equality-unsupported.md)
- [B184: one cut link marked live nodes dead again and again](bugs/B184-cut-link-marks-node-dead.md)
- [B185: a client reappointed its failed gateway](bugs/B185-gateway-reappointed.md)
- [B186: a slow link carried large entries many times](bugs/B186-repeated-appends.md)
- [B187: `cluster status` takes any node at a member's address for that member](bugs/B187-status-of-another-node.md)
- [B188: a script that read every result but not the end executed its job only once](bugs/B188-fully-read-run-is-resumed.md)
- [B189: the repeat of an interrupted Python retry began the next retry](bugs/B189-unread-retry-runs-again.md)
- [B190: a run counted as interrupted while it recorded its ids](bugs/B190-listing-run-counts-as-interrupted.md)
- [B191: a named run released ids that an unnamed run had added](bugs/B191-named-run-releases-extended-job.md)
- [B192: `get` missed a key that is a member of `(int, Enum)`](bugs/B192-python-int-enum-key.md)
- [B193: after a recovery, a repeated call reported `aborted` although its retry had written](bugs/B193-recovery-hides-lost-retry.md)
- [B194: a removed node committed writes of a revoked token (partly fixed)](bugs/B194-removed-node-accepts-revoked-token.md)
- [B195: Python never exited if a frame of a run was retained](bugs/B195-retained-frame-blocks-exit.md)
- [B196: `--older-than` deleted the retry that an interrupted `--inputs-from` job read](bugs/B196-retention-deletes-inputs-from-retry.md)
- [B197: catchable signals killed a run during its final commits](bugs/B197-signal-at-final-commits.md)
- [B198: a slow address of another cluster was ignored](bugs/B198-slow-address-of-other-cluster.md)
- [B199: a client on a congested link discarded working connections](bugs/B199-congested-link-loses-connections.md)
- [B200: an unnamed run duplicated a running HTTP job or retry of 0.2.0](bugs/B200-upgrade-misses-running-jobs.md)
- [B201: two interrupted jobs of 0.1.0 refused each other's repeats](bugs/B201-upgrade-refuses-unrelated-jobs.md)
- [B202: a move across a cut link never ended](bugs/B202-cut-link-blocks-move.md)
- [B203: a receiver with a hung disk retained its source's log](bugs/B203-hung-receiver-retains-log.md)
- [B204: One crash stalls shards, because a node that was rebuilt earlier rejoins again](bugs/B204-late-takeover.md)
- [B205: A replaced machine under a service manager displaces its replacement](bugs/B205-superseded-machine-restarts.md)
- [B206: a directory of the lost cluster stalls the restored one](bugs/B206-directory-returns-after-restore.md)
- [B207: `import` and `scan` succeed on the cluster that has replaced theirs](bugs/B207-record-commands-outlive-cluster.md)
- [B208: an interrupted restore cannot complete after a recovery](bugs/B208-recovery-blocks-restore.md)
- [B209: a restore waits for a program that cannot be cancelled](bugs/B209-restore-blocks-cancellation.md)
- [B210: a restore refuses a call whose program runs](bugs/B210-restore-refuses-launched-call.md)
- [B211: a repeated restore of a 0.1.0 backup omits its warning](bugs/B211-repeated-restore-omits-warning.md)
- [B212: a row whose key equalled its title was refused](bugs/B212-csv-key-equals-title.md)
- [B213: a zero-padded IP address turned its column into ints](bugs/B213-csv-padded-addresses.md)
- [B214: an empty line in a quoted cell hid the data above a header](bugs/B214-csv-paragraph-above-header.md)
- [B215: a run that was read through `yield from` executed only once](bugs/B215-delegated-run-is-resumed.md)
- [B216: After the recovery of a total loss, one directory that returns stalls every shard](bugs/B216-generations-after-total-loss.md)
- [B217: a replaced export inherited its directory's ACL](bugs/B217-export-inherits-acl.md)
- [B218: HTTP imports that wait for a lock block the imports of other partitions](bugs/B218-http-blocked-imports-hold-permits.md)
- [B219: a corrupt fixed length or dictionary count allocated gigabytes](bugs/B219-parquet-corrupt-lengths.md)
- [B220: slow HTTP feeds hold the block permits while they wait for their clients](bugs/B220-http-paused-feeds-hold-permits.md)
- [B221: pending adds were applied to the record that ends a scan](bugs/B221-pending-add-at-scan-bound.md)
- [B222: a stale list behind a prefix overwrote a committed change](bugs/B222-prefixed-stale-list.md)
- [B223: a range index replaced a key column with its name in another case](bugs/B223-range-index-replaces-key.md)
- [B224: an emptied and refilled deque or list raised a false ConflictError](bugs/B224-refilled-deque-false-conflict.md)
- [B225: a restore of records drops the abandonment of a job](bugs/B225-restore-reopens-abandoned-job.md)
- [B226 and B227: each scan visited every write lock in its range](bugs/B226-B227-scans-visit-all-write-locks.md)
- [B228: a finished snapshot retained the source's log for 10 s](bugs/B228-finished-upload-pins-log.md)
- [B229, B281: `--null` ignored the numbers of Parquet, tables and flat JSON Lines](bugs/B229-B281-numeric-null-marker.md)
- [B230, B277: with too few `--columns`, decimal commas became the delimiter](bugs/B230-B277-csv-too-few-columns.md)
- [B231: an export through a link to `/dev/stdout` replaced the open file](bugs/B231-export-through-descriptor-link.md)
- [B232: the gas of an `add` under a shared lock matched no serial order](bugs/B232-gas-of-shared-add.md)
- [B233: some aborted atomic programs lost what they had printed](bugs/B233-aborted-program-loses-output.md)
- [B234: an undone job with an interrupted retry counted too few results](bugs/B234-undone-job-omits-failures.md)
- [B235: a late batch of a killed import overwrites a later write](bugs/B235-late-import-batch.md)
- [B236: A snapshot's receiver that got no chunk made its source's log grow without a limit](bugs/B236-slow-receiver-retains-log.md)
- [B237: an endless stop took its worker back from every stop of more than 2 s](bugs/B237-endless-stop-retakes-worker.md)
- [B238: `cluster recover` lost its report if a job was deleted meanwhile](bugs/B238-recovery-report-lost.md)
- [B239: an interrupted restore cannot complete after the loss of shard 0](bugs/B239-restore-after-catalog-loss.md)
- [B240: a restore replaces the retention of the cluster](bugs/B240-restore-replaces-retention.md)
- [B241: after a recovery, a retried job had wrong counts](bugs/B241-retried-job-miscounted.md)
- [B242: an upgrade dropped the items that a generator had buffered](bugs/B242-upgrade-drops-buffered-items.md)
- [B243: retention deleted the inputs of an `--inputs-from` job that the upgrade had interrupted](bugs/B243-upgraded-chain-loses-inputs.md)
- [B244: the retry of a `--retry-failed` job of 0.2.0 wrote twice without `--repeat-writes`](bugs/B244-upgraded-retry-repeats-writes.md)
- [B245, B325: a second CSV header with numeric titles was stored as data](bugs/B245-B325-csv-second-header-with-numbers.md)
- [B246: a pandas index was dropped if a column had its name](bugs/B246-pandas-index-shadowed.md)
- [B247: consecutive numbers in a later level of a pandas index were dropped](bugs/B247-pandas-range-level.md)
- [B248: a run that `map` called within a statement yielded no result](bugs/B248-mapped-run-drops-results.md)
- [B249: `testing.Store` gave other results than a cluster](bugs/B249-store-differs-from-cluster.md)
- [B250: after a recovery, the retry of a retry wrote twice without `--repeat-writes`](bugs/B250-recovered-retry-repeats-writes.md)
- [B251: after a recovery, a second retry could not find its inputs](bugs/B251-retry-blocked-after-recovery.md)
- [B252: a drained and refilled dict, OrderedDict or Counter raised a false ConflictError](bugs/B252-refilled-dict-false-conflict.md)
- [B253, B254: Large entries on a slow link caused elections](bugs/B253-B254-elections-on-slow-links.md)
- [B255: A leader that accepted no new connections served nothing](bugs/B255-refused-connections-keep-leader.md)
- [B256: A slow link carried each large state many times](bugs/B256-slow-link-repeats-states.md)
- [B257: `ok-to-stop` approved a restart although a new voter was down](bugs/B257-ok-to-stop-misses-new-voter.md)
- [B258: accepted peer connections without TLS had no TCP user timeout](bugs/B258-plaintext-peer-without-user-timeout.md)
- [B259: imports that waited for one long stop starved outdated stops on other partitions](bugs/B259-deferred-imports-block-long-stops.md)
- [B260: one endless stop blocked the other long stops of its job](bugs/B260-long-stop-blocks-its-job.md)
- [B261: writers that waited for one long stop stalled every shard of their node](bugs/B261-parked-stops-fill-inbox.md)
- [B262: an export, a dry run of an undo and the status ignore an incomplete restore](bugs/B262-export-during-restore.md)
- [B263: a repeated undo succeeds after a restore has brought the writes back](bugs/B263-repeated-undo-after-restore.md)
- [B264: a restore drops the count of repeated attempts](bugs/B264-restore-drops-retry-count.md)
- [B265: a repeated `run --detach` succeeds although programs are abandoned](bugs/B265-detached-repeat-hides-abandoned.md)
- [B266: each page of the history of a large stop unpacks all of it](bugs/B266-large-history-block.md)
- [B267: three expressions differed from CPython](bugs/B267-subclass-conversions.md)
- [B268: the cells of a pandas column with times and other types were altered](bugs/B268-pandas-mixed-times.md)
- [B269: a stale list behind an empty slice overwrote a committed change](bugs/B269-stale-list-behind-empty-slice.md)
- [B270: Beside one cut link, a drain with only one possible destination never ended](bugs/B270-drain-needs-another-leader.md)
- [B271: `restore --overwrite` writes nothing after a recovery](bugs/B271-restore-after-recovery-writes-nothing.md)
- [B272: a deletion during its comparison makes `restore --overwrite` fail](bugs/B272-restore-refused-beside-delete.md)
- [B273: a run that was dropped within an `except` block executed only once](bugs/B273-run-dropped-in-handler.md)
- [B274: an interrupted restore and a restart stall shard 0](bugs/B274-interrupted-restore-stalls-catalog.md)
- [B275: One small write postponed an idle node's checkpoint](bugs/B275-late-idle-checkpoint.md)
- [B276: `restore --abandon` misses a restore to which a recovery has set a shard back](bugs/B276-abandon-misses-older-restore.md)
- [B278: a repeated `run --detach` fails for the abandoned programs of another run](bugs/B278-detached-repeat-fails-falsely.md)
- [B279, B393: a retry that a recovery has forgotten runs again, or is missing from an undo](bugs/B279-B393-forgotten-retry.md)
- [B282: an undo after `restore --abandon` subtracts what the records never had](bugs/B282-undo-after-abandoned-restore.md)
- [B283: a job whose deletion a recovery has lost is undone in part](bugs/B283-undo-after-lost-deletion.md)
- [B284: an undo leaves the writes of a retry that follows a forgotten undo](bugs/B284-undo-skips-later-retry.md)
- [B285: the map that a node had stored at its join stalled a later cluster](bugs/B285-lost-map-survives-quarantine.md)
- [B286: With slow syncs on all nodes, every leader resigns and none is elected](bugs/B286-slow-syncs-depose-leaders.md)
- [B287: a repeated restore erases writes that follow a recovery](bugs/B287-repeated-restore-erases-later-writes.md)
- [B291: Under steady writes, a throttled rebuild does not end](bugs/B291-rebuild-restarts-under-load.md)
- [B292: two endless stops on one partition blocked their job's long stops on the whole node](bugs/B292-overlapping-runs-take-all-workers.md)
- [B293: the only writer of a record got a false ConflictError from its own put](bugs/B293-own-write-false-conflict.md)
- [B294: a scan that found a record empty or missing was no reread](bugs/B294-scan-is-no-reread.md)
- [B295: a recovery just after a loss omits a shard, and hangs](bugs/B295-early-recovery-omits-shard.md)
- [B297: the modules of an ordinary package counted as circular](bugs/B297-package-counts-as-circular.md)
- [B298: some current entries made a stale record current](bugs/B298-partial-entries-hide-conflict.md)
- [B299: a request's scalars fill the state if they were read some hops earlier](bugs/B299-scalars-of-released-request.md)
- [B300: returning taken items to the current record raised a false ConflictError](bugs/B300-returned-items-false-conflict.md)
- [B301: under `testing.Store`, `put` disturbed a loop over its dict](bugs/B301-store-put-in-loop.md)
- [B303: A node with a slow inbound link kept its leaderships](bugs/B303-slow-receiver-keeps-leaderships.md)
- [B304, B313: feeds that share a record starved programs, and their rows lagged](bugs/B304-B313-feeds-starve-writers.md)
- [B305: a stop beside its job's endless stop starves while the job has other work](bugs/B305-overlapping-run-starves.md)
- [B306: over a slow link, an import beside writers of its keys stored no row](bugs/B306-outdated-batch-on-slow-link.md)
- [B307: `restore --abandon` abandons the programs of later jobs](bugs/B307-abandon-ends-later-jobs.md)
- [B308: a backup omits that the jobs of an abandoned restore cannot be undone](bugs/B308-backup-omits-abandoned-restore.md)
- [B309: a backup omits that the history of a job is purged](bugs/B309-backup-omits-purge.md)
- [B310: a repeated restore omits the results and history that a recovery has lost](bugs/B310-repeated-restore-omits-jobs.md)
- [B311: a killed HTTP upload overwrote later writes](bugs/B311-killed-upload-overwrites.md)
- [B312: Concurrent large entries on slow links cause elections](bugs/B312-concurrent-large-entries.md)
- [B314: a dead destination of a move was never marked dead](bugs/B314-dead-destination-undetected.md)
- [B315: a leader with a stalled log kept a shard whose job was paced](bugs/B315-paced-leader-keeps-stalled-log.md)
- [B316: `cluster recover` hung if only the map of a join remained of an earlier recovery](bugs/B316-recovery-hangs-on-join-map.md)
- [B317: `restore --abandon` times out after an interrupted restore and a restart](bugs/B317-abandon-stalls-after-restart.md)
- [B318: a deletion was reported as a rollback of disks](bugs/B318-deletion-reported-as-rollback.md)
- [B319: `restore --abandon` keeps a part of the catalog](bugs/B319-abandon-keeps-partial-catalog.md)
- [B320: after a recovery, a deleted job counts as a forgotten retry](bugs/B320-deleted-job-counts-as-forgotten.md)
- [B321: `job delete --older-than` cancelled a running call](bugs/B321-expiry-cancels-call.md)
- [B322: retention deleted the inputs of a 0.2.0 `--inputs-from` run that had launched all its programs](bugs/B322-upgraded-chain-waits-for-results.md)
- [B323: a waiting `job retry` launched what a later `job cancel` had ended](bugs/B323-waiting-retry-reverts-cancel.md)
- [B324: a repeated call returned a replaced result while its job was deleted](bugs/B324-call-during-deletion.md)
- [B326: B244 returns once the first job of a `--retry-failed` chain of 0.2.0 is deleted](bugs/B326-upgraded-retry-of-deleted-job.md)
- [B327: A node with a slow outbound link stalled its shards](bugs/B327-slow-sender-stalls-its-shards.md)
- [B328: the titles of a second CSV file, or all its lines, were stored as records](bugs/B328-second-csv-file-titles-and-delimiter.md)
- [B329: `--column-type COLUMN=decimal` rounded the numbers of flat JSON Lines](bugs/B329-json-number-rounded-before-its-declared-type.md)
- [B330: `--null 999999.99` also erased the float64 1000000.0](bugs/B330-null-marker-rounded-to-float32.md)
- [B331: a script whose `Pool` worker kept its fully read run executed only once](bugs/B331-pool-worker-run-resumed.md)
- [B332: a pandas Series, an index and Polars batches were stored with other values](bugs/B332-tables-that-bypassed-preparation.md)
- [B333: the watches of killed imports kept their memory](bugs/B333-watches-of-killed-imports.md)
- [B334: Parquet uploads that waited for a lock blocked all other large ones](bugs/B334-parquet-uploads-keep-readers.md)
- [B335: after a restore, a repeated call gave a retry the job's old program](bugs/B335-call-after-restore-runs-old-code.md)
- [B336: a mapped run yielded no result if its statement began with an attribute named `run`](bugs/B336-attribute-named-run.md)
- [B337: a restore loads jobs onto shards that have forgotten jobs with the same numbers](bugs/B337-restore-mixes-forgotten-jobs.md)
- [B338: retention deleted a job whose `--retry-failed` of 0.1.0 was interrupted](bugs/B338-retention-deletes-job-of-version-1-retry.md)
- [B339, B377: a retry whose ids a recovery has lost runs again, and its programs count as failed](bugs/B339-B377-retry-with-lost-ids.md)
- [B340: an undo omits the writes that a restore has loaded after a recovery](bugs/B340-restore-without-lost-history.md)
- [B341: an unnamed run repeated a detached job of 0.1.0 that was still running](bugs/B341-detached-version-1-job-runs-twice.md)
- [B342, B343: feeds starved a stop or an import with several of their keys](bugs/B342-B343-overlapping-protections-starve-writers.md)
- [B344: on a steady slow link, a large import or export timed out](bugs/B344-slow-link-transfer-times-out.md)
- [B345: importing a submodule did not rebind its package's variable of that name](bugs/B345-submodule-does-not-rebind.md)
- [B346: After a power cut during moves, every shard waits in the audit for ever](bugs/B346-audit-misses-moved-leader.md)
- [B347, B375, B376, B378, B392, B394: a retry that a recovery has lost runs again](bugs/B347-B375-B376-B378-B392-B394-lost-link-of-separate-retry.md)
- [B348: a power cut during `cluster init` stalled the new cluster](bugs/B348-power-cut-during-init.md)
- [B349: moves went to a node whose disk hung, and never ended](bugs/B349-hung-destination-blocks-drain.md)
- [B350: at a round trip above 3 s, an import beside a writer of its keys never ended](bugs/B350-late-confirmation-repeats-forever.md)
- [B351: the current record without a field made a stale record current](bugs/B351-reduced-record-hides-conflict.md)
- [B352: long stops on several partitions starve an import that has a row in each (open)](bugs/B352-long-stops-starve-wide-import.md)
- [B353, B382: `dict.__getitem__(self, key)` took 2.6 times its gas, and one more frame](bugs/B353-B382-borrowed-method-gas.md)
- [B354: the keys of origins counted against the memory of a stop](bugs/B354-origin-keys-fill-memory.md)
- [B355: printing the current list was a reread if that list survived a hop](bugs/B355-printed-list-hides-conflict.md)
- [B356: draining a queue with `scan` took quadratic gas](bugs/B356-queue-scan-quadratic-gas.md)
- [B357: combining two small accumulators took gas for every record that they came from](bugs/B357-accumulators-quadratic-gas.md)
- [B358: origins of a dict that only a view reached filled the state](bugs/B358-dict-view-keeps-origins.md)
- [B359: origins from earlier stops took the memory of a later one](bugs/B359-earlier-origins-fill-memory.md)
- [B360: a job that merges 20,000 records per program took 16 times as long as in 0.2.0](bugs/B360-origins-slow-merging-job.md)
- [B361: an unused copy of a current list took 16 more bytes of the state](bugs/B361-unused-copies-enlarge-state.md)
- [B362: A directory that was copied under 0.2.0 was not recognized as a copy](bugs/B362-copy-from-before-the-upgrade.md)
- [B363, B364, B367: A run kept its receipts of lost launches](bugs/B363-B364-B367-receipts-are-not-sent.md)
- [B365: a paused node stored the rows of a killed upload](bugs/B365-paused-node-stores-killed-upload.md)
- [B366: moves to a node whose store hung never ended](bugs/B366-hung-store-blocks-drain.md)
- [B368: a follower never caught up after two rejections arrived in reverse order](bugs/B368-late-rejection-stalls-follower.md)
- [B369: five defects of CSV: fractions, quoted titles, two delimiters, `charset` and `.csv` outputs](bugs/B369-csv-fractions-quotes-and-charset.md)
- [B370: a pandas Series was a table or an iterable, depending on its rows](bugs/B370-series-layout-depends-on-rows.md)
- [B371: during a deletion, `program trace` reported the replaced result](bugs/B371-trace-during-deletion.md)
- [B372: the refused repeat of a job of 0.2.0 launched programs with other inputs](bugs/B372-upgraded-job-with-converted-inputs.md)
- [B374: a job with two long stops starved beside another job's endless stop and small jobs](bugs/B374-expiry-forfeits-turn.md)
- [B383: clearing the current dict caused a false conflict](bugs/B383-cleared-source-false-conflict.md)
- [B384: a subclass of `deque` with its own `__len__` exceeded its `maxlen`](bugs/B384-deque-subclass-exceeds-maxlen.md)
- [B385, B386: each accumulator carried its own limit of origins](bugs/B385-B386-grouped-origins.md)
- [B387: `import shop.settings as settings` ignored the variable of the package](bugs/B387-submodule-alias.md)
- [B388: `OrderedDict(table)` held a third copy](bugs/B388-ordered-dict-third-copy.md)
- [B389: two lost updates within the documented limits of origins](bugs/B389-origin-limit-loses-updates.md)
- [B390: `restore --abandon` dropped a catalog whose writes were in the records](bugs/B390-abandon-drops-catalog-of-loaded-records.md)
- [B391: the marks of an abandoned restore refused the undo of the jobs of a later one](bugs/B391-abandon-marks-later-restore.md)
- [B395: a dropped copy of the current list is a reread if that list survives a hop](bugs/B395-dropped-copy-hides-conflict.md)
- [B396: garbage made a stop drop origins and their keys](bugs/B396-garbage-drops-origin-keys.md)
- [B397: a running sum of two accumulators exhausts the merges of a stop after about 130 records](bugs/B397-merge-budget-loses-small-values.md)
- [B398: a hot shard on equal links makes healthy leaders resign](bugs/B398-hot-shard-leaders-resign.md)
- [B399: on a slow link to many nodes, an import or export timed out](bugs/B399-slow-link-many-nodes.md)
- [B400: an upload that waited for a paused node overwrote later writes](bugs/B400-upload-to-paused-node.md)
- [B401: a copy of a merge with a reduced stale record overwrote newer entries](bugs/B401-reduced-stale-record-loses-update.md)
- [B402: with TLS, an import on a slow link timed out](bugs/B402-slow-link-with-tls.md)
- [B403: a `cp -r` copy that was made under 0.2.0 counts as the original](bugs/B403-plain-copy-from-before-upgrade.md)
- [B404: an HTTP feed with one row per chunk stored nothing for 5 to 14 s](bugs/B404-feed-of-small-chunks-delayed.md)
- [B405: `restore --overwrite` applied another cluster's history marks to this cluster's jobs](bugs/B405-foreign-marks-refuse-undo.md)
- [B406: a retry that had recorded no ids hid all failed results after any recovery](bugs/B406-retry-without-ids-hides-results.md)
- [B407: on a cluster that 0.2.0 has restored, any recovery made retries need `--repeat-writes`](bugs/B407-old-restore-refuses-retry.md)
- [B408: the repeat of a finished `--retry-failed` run was refused after a recovery](bugs/B408-repeat-of-separate-retry-refused.md)
- [B409: the first row of a slow HTTP feed was stored after 1.4 s](bugs/B409-first-row-of-feed-delayed.md)
- [B410: A recovery was refused for ever because of a member that no longer exists](bugs/B410-recovery-waits-for-a-lost-member.md)
- [B411: An open import succeeded although a rollback had lost its rows](bugs/B411-open-import-after-rollback.md)
- [B412: A deposed leader accepted a receipt of a later epoch](bugs/B412-deposed-leader-verifies-receipts.md)
- [B413: the cell `Boise, ID` was refused as a second header](bugs/B413-csv-cell-resembles-header.md)
- [B414: over HTTP, the types of a complete CSV file depended on the speed of the link](bugs/B414-csv-upload-typed-by-link-speed.md)
- [B415: the JSON columns of fastparquet were stored as text](bugs/B415-parquet-converted-type-json.md)
- [B416: a killed upload with one short row per chunk overwrote later writes](bugs/B416-small-chunks-defeat-read-ahead.md)
- [B417: A run sent no receipt if a rollback had lost its whole job](bugs/B417-rollback-to-before-the-job.md)
- [B418: `import shop.settings as module` failed in a function that computes the package's `settings`](bugs/B418-alias-before-reassignment.md)
- [B419: `except ImportError` did not catch a circular import](bugs/B419-circular-import-error.md)
- [B420: slots showed as entries and in `vars`](bugs/B420-slots-leak.md)
- [B421: two uses of `datetime` ended with an `UnsupportedError` that the manual did not list](bugs/B421-unlisted-datetime-refusals.md)
- [B422: the repeat of an earlier release's job ran rows twice if their ids now convert differently](bugs/B422-converted-ids-run-twice.md)
- [B423: the upgrade step for converted rows left a job interrupted](bugs/B423-converted-rows-step.md)
- [B424: a restored trace names the shards of the new cluster](bugs/B424-restored-trace-shard.md)
- [B425: on a slow link, a node closed the connection of a response that kept moving](bugs/B425-slow-response-disconnects-client.md)
- [B426: many small copies of records end with `MemoryError`, where 0.2.0 completes](bugs/B426-small-copies-exceed-limits.md)
- [B427: a false `ConflictError` after updating the current record with a sum that includes it](bugs/B427-sum-with-current-record.md)
- [B428: a retry that was planned before a recovery repeated one that the recovery had lost](bugs/B428-retry-planned-before-recovery.md)
- [B429: a recovery forgot the restored ids of deleted jobs without `--forget-jobs`](bugs/B429-restored-deleted-ids-forgotten.md)
- [B430: `job undo` reverted a part of a job whose retry and interrupted deletion a recovery had lost](bugs/B430-undo-after-lost-interrupted-deletion.md)
- [B431: a repeated restore loaded the results and history of a deleted job](bugs/B431-repeated-restore-reloads-deleted-job.md)
- [B432: results show a failure that a forgotten retry has replaced](bugs/B432-failures-of-forgotten-retry.md)
- [B433: a `Decimal` in a Series was read as text if another row lacked its field](bugs/B433-series-decimal-is-text.md)
- [B435: a program with `put` that keeps scanned records takes twice the CPU time](bugs/B435-kept-records-double-cpu.md)
- [B436: imports that waited for a lock blocked the requests of other partitions](bugs/B436-waiting-batches-fill-memory.md)
- [B437: a read failed while thousands of atomic programs had pending writes in its range](bugs/B437-many-holders-starve-read.md)
- [B438: long readers starved an import and an undo](bugs/B438-shared-locks-starve-import.md)
- [B439: an expired request removed the working detour of another](bugs/B439-expired-request-removes-detour.md)
- [B440: a failed restore advised to import the file again](bugs/B440-restore-advises-import.md)
- [B441: on a slow link, a killed upload that had stalled overwrote later writes](bugs/B441-stalled-upload-on-slow-link.md)
- [B442: on Python 3.13, a `run` statement with keyword arguments kept its results in memory](bugs/B442-statement-keeps-results-on-3-13.md)
- [B443: readers starved a plain stop while the memory for locks was full](bugs/B443-full-lock-pool-starves-stop.md)
- [B444: an abandoned retry without ids kept its job interrupted for ever](bugs/B444-abandoned-retry-keeps-job-interrupted.md)
- [B445: a refused `run` or a `call` makes an abandoned job interrupted](bugs/B445-refused-run-reopens-abandoned-job.md)
- [B446: the refused repeat of an abandoned retry hid all failed results](bugs/B446-abandoned-retry-records-ids.md)
- [B447: an alias of a submodule kept `for` from closing the package's generator of that name](bugs/B447-alias-stops-closing-generator.md)
- [B448: `from money import round` bound the builtin during a circular import](bugs/B448-builtin-hides-unassigned-member.md)
- [B449: `dict.__init__` as a value ended every program with a `(dict, Enum)`](bugs/B449-checked-method-identity.md)
- [B450: An open call waited for ever after a rollback](bugs/B450-call-after-rollback.md)
- [B453: `import shop.settings as settings` in a function is refused although it runs after the assignment](bugs/B453-late-alias-refused.md)
- [B454: a file below a cycle of imports lost its constants](bugs/B454-file-below-cycle.md)
- [B455: an early `from . import settings` binds the class that the package assigns later](bugs/B455-early-import-binds-class.md)
- [B456: `shop.settings.TIMEOUT` raised a false `AttributeError`](bugs/B456-false-attribute-error.md)
- [B457: B422 remained for a job with another batch](bugs/B457-converted-ids-beside-other-batch.md)
- [B458: a job of 0.2.0 refused later batches of equal size](bugs/B458-equal-batches-refused.md)
- [B459: `job results` did not warn of a forgotten retry that followed a successful one](bugs/B459-missing-warning-of-forgotten-retry.md)
- [B460: an interrupted job of 0.1.0 with two launchers refused both repeats](bugs/B460-two-launchers-cannot-resume.md)
- [B461: an undo that began before a recovery omitted a retry that the recovery had lost](bugs/B461-undo-across-recovery.md)
- [B462: one `Decimal` changed how the text of its pandas column was read](bugs/B462-decimal-changes-text-cells.md)
- [B463: on a slow link, a killed upload to a paused node overwrites later writes](bugs/B463-paused-node-slow-link-overwrites.md)
- [B464: an HTTP feed stored nothing while its node paused repeatedly](bugs/B464-repeated-pauses-starve-feed.md)
- [B465: a second header with both delimiters was stored if the key was not first](bugs/B465-second-header-with-later-key.md)
- [B466: B438 remained if the readers locked different keys of a batch](bugs/B466-readers-of-other-keys-starve-import.md)
- [B467: An import verified its receipt only after its timeout](bugs/B467-rollback-during-an-import.md)
- [B468: B443 remained once 16 stops waited on the shard](bugs/B468-sixteen-waiters-starve-stop.md)
- [B469: waiting imports sent their batches again at 750 MB/s](bugs/B469-waiting-imports-resend.md)
- [B470: a batch without room got no claim](bugs/B470-waiting-imports-starve-small-import.md)
- [B471: a repeated restore omits the results of a shard that has lost the whole restore](bugs/B471-shard-without-restore.md)
- [B472: slow exports made a scan on a fast link fail](bugs/B472-slow-exports-block-fast-client.md)
- [B473: an HTTP feed with one row per chunk dropped to 2,000 rows/s](bugs/B473-feed-creates-file-per-chunk.md)
- [B474: a `run` that launches during an undo said that its job was deleted](bugs/B474-undone-job-reported-as-deleted.md)
- [B475: after two pauses of its node, a killed HTTP feed overwrites later writes](bugs/B475-second-pause-ends-read-ahead.md)
- [B476: an overtaken import keeps atomic programs from its unlocked keys (open)](bugs/B476-overtaken-import-blocks-unlocked-keys.md)
- [B477: a directory that was moved under 0.2.0 counted as a copy although it had served since](bugs/B477-served-directory-counts-as-copy.md)
- [B478: Two disks go back silently, although running nodes have evidence](bugs/B478-evidence-of-other-shards.md)
- [B479: A copy that is written over a data directory is not detected](bugs/B479-copy-over-directory.md)
- [B480: A second upgrade moves intact data aside, and `cluster init` then founds an empty cluster](bugs/B480-second-upgrade.md)
- [B481: an appended DataFrame row changed the ids and values of the others](bugs/B481-cells-depend-on-other-rows.md)
- [B482: a failed export destroyed the earlier file, or left one that imported](bugs/B482-failed-output-destroys-earlier-file.md)
- [B483: quoted CSV cells were trimmed, and matched against `--null`](bugs/B483-quoted-cells-trimmed.md)
- [B484: `--inputs-from` accepted an undone job](bugs/B484-undone-job-feeds-next-job.md)
- [B485: an undo succeeded while the writes of its `--retry-failed` job remained](bugs/B485-undo-skips-separate-retry.md)
- [B486: one record with another field turned a Parquet export into JSON text](bugs/B486-one-record-changes-export-schema.md)
- [B487: `job profile` showed 116 of 1,001 stops as `(all)`](bugs/B487-profile-omits-stops.md)
- [B488: resizing an `OrderedDict` in a loop's last iteration raised](bugs/B488-ordered-dict-last-iteration.md)
- [B489: undoing two jobs in reverse order conflicted](bugs/B489-undo-in-reverse-order.md)
- [B490: valid files and parameters were refused](bugs/B490-valid-files-refused.md)
- [B491: A starting node ignores SIGTERM as PID 1, and systemd restarts a superseded node for ever](bugs/B491-stop-signals-during-the-start.md)
- [B492: `--failure-domain` is ignored at a rejoin, and the Kubernetes manifest sets no zones](bugs/B492-failure-domain-is-ignored.md)
- [B493: a dry run with `update` was 17 times slower than with `put`](bugs/B493-dry-run-with-update.md)
- [B494: the dashboard's result groups were out of date without a mark](bugs/B494-outdated-result-groups.md)
- [B495: an undo that had reverted nothing was shown as `undone`](bugs/B495-undone-without-counts.md)
- [B496: an interrupted retry gave wrong source lines and wrong advice](bugs/B496-interrupted-retry.md)
- [B497: gaps of the dashboard](bugs/B497-dashboard-gaps.md)
- [B498: Both processes of a replaced node exit as superseded](bugs/B498-both-processes-superseded.md)
- [B499: of two concurrent `job retry --retry-number 1`, one was refused](bugs/B499-concurrent-retry-number.md)
- [B500: `job changes` of a running job omitted changes between others](bugs/B500-changes-with-gaps.md)
- [B520: A follower acknowledges an entry that it cannot salvage](bugs/B520-omitted-salvage-mark.md)
- [B521: The file `superseded` may not survive a power cut](bugs/B521-superseded-file-not-durable.md)
- [B530: a submodule was an attribute of its package before its import](bugs/B530-submodule-before-its-import.md)
- [B531: a cycle of imports lost type aliases and `TYPE_CHECKING`](bugs/B531-aliases-in-a-cycle.md)
- [B540: a CSV cell that mentioned two titles was refused as a second header](bugs/B540-text-with-titles-taken-as-header.md)
- [B550: the client restarted its timeout when the text of a refusal changed](bugs/B550-timeout-restarts-on-text.md)
- [B560: a restore that another one has overtaken advises a repeat](bugs/B560-overtaken-restore-advises-a-repeat.md)
- [B561: an import that is open across a recovery succeeds without its rows](bugs/B561-import-across-a-recovery.md)
- [B562: a backup has the results of a deleted job](bugs/B562-backup-has-a-deleted-job.md)
- [B570: during a deletion, the source of a job was reported as never stored](bugs/B570-source-of-a-deleted-job.md)
- [B571: a restored shard kept the history of a deleted job](bugs/B571-restored-history-of-a-deleted-job.md)
- [B572: during a deletion, a call said that its job did not exist](bugs/B572-call-during-a-deletion.md)
- [B573: a leader rebuilt states that its delegate still had](bugs/B573-state-request-overtakes-its-confirmation.md)
- [B600: the read set made ordinary loops quadratic and cubic](bugs/B600-read-set-cubic-gas.md)
- [B601: a key that the same stop had read could conflict](bugs/B601-stop-forgets-its-reads.md)
- [B602: a slot did not hide an inherited member](bugs/B602-slot-does-not-hide-member.md)
- [B615: a decimal id from pandas ran again after the same id from Arrow](bugs/B615-pandas-decimal-id-runs-twice.md)
- [B616: a path with `..` got the Hive column of the directory that it left](bugs/B616-hive-column-of-left-directory.md)
- [B617: one wide record still turned a Parquet export into JSON](bugs/B617-one-wide-record-makes-export-json.md)
- [B618: rows with converted ids ran twice if the repeat had another budget or code](bugs/B618-converted-ids-with-other-definition.md)
- [B635: A chown counts as a copy, and `rsync -r --inplace` does not](bugs/B635-chown-counts-as-copy.md)
- [B636: Network cards that swap their names make a directory a copy](bugs/B636-swapped-network-cards.md)
- [B650: a range tombstone covered live records](bugs/B650-range-tombstone-covers-live-records.md)
- [B651: deleted records that were larger than the average kept their space](bugs/B651-deleted-large-records-keep-their-space.md)
- [B652: merges of deltas starved the merge into the base](bugs/B652-delta-merges-starve-the-base-merge.md)
- [B655: a program ran twice after the loss of a separate retry that had not written](bugs/B655-lost-separate-retry-without-writes.md)
- [B656: a restore succeeded although the cluster kept another result](bugs/B656-restore-keeps-another-result.md)
- [B657: a run launched programs of a job that a rollback had lost](bugs/B657-run-launches-a-lost-job.md)
- [B658: `job status` counted failures that a lost retry had replaced](bugs/B658-status-counts-a-replaced-failure.md)
- [B659: `job list` asked every shard for each earlier job with failures](bugs/B659-list-waits-for-origins.md)
- [B680: a running detached job was not checked for converted ids](bugs/B680-running-job-with-converted-ids.md)
- [B681: a deleted `--retry-failed` job without writes blocked the undo of its job](bugs/B681-deleted-retry-blocks-undo.md)
- [B682: an undo succeeded although the undo of its separate retry had conflicts](bugs/B682-undo-ignores-conflicts-of-retry.md)
- [B683: the results of an interrupted job replaced a complete file](bugs/B683-partial-results-replace-file.md)
- [B684: a blank CSV file in a directory was refused](bugs/B684-blank-file-in-directory.md)
- [B685: a slot was no attribute of its class](bugs/B685-slot-is-no-class-attribute.md)
- [B686: a special method with a computed name did not check its receiver](bugs/B686-computed-special-method.md)
- [B700: Two disks go back silently although a node has heard from one of them](bugs/B700-one-observed-disk.md)
- [B701: `cluster recover` refuses a shard whose leader reports a loss](bugs/B701-contradicted-replica-alone.md)
- [B710: A recovered shard keeps the keys of a deleted job](bugs/B710-recovered-shard-keeps-a-deleted-job.md)
- [B711: The cuts of dead clients do not expire while leaders change](bugs/B711-cuts-of-dead-clients-outlive-leaders.md)
- [B720: A zeroed segment counts as an uncertain tail](bugs/B720-zeroed-segment-is-uncertain.md)
- [B721: A second migration deletes confirmed log segments](bugs/B721-migration-deletes-segments.md)
- [B740: a client kept a detour through a node that answered nothing](bugs/B740-detour-through-hung-node.md)
- [B741: A late copy of a cancellation refuses a later retry](bugs/B741-late-cancellation-refuses-retry.md)
- [B742: Claims and refusals answer each other without end](bugs/B742-claims-and-refusals-repeat.md)
- [B760: record files exhaust a node's descriptors](bugs/B760-record-files-exhaust-descriptors.md)
- [B765: only the client refuses to accept an uncertain log without a peer](bugs/B765-only-the-client-refuses-uncertain-logs.md)
- [B766: three disks that are lost in turn during a move lose a write silently](bugs/B766-floor-of-a-learner.md)
- [B767: `accept-disks --without-node` frees a restarted owner beside a running holder](bugs/B767-rejoin-without-a-heard-holder.md)
- [B800: A backup includes the cluster's locations and operations](bugs/B800-backup-includes-its-operations.md)
- [B801: A cancelled parent omits the usage of its restored children](bugs/B801-cancelled-restored-parent-omits-its-children.md)
- [B802: A backup beside a dead node exceeds the simulator's stall timeout](bugs/B802-backup-beside-a-dead-node-exceeds-the-stall-timeout.md)
- [B803: A backup or an export waits for ever for a node whose disk hangs](bugs/B803-backup-waits-for-a-hung-disk.md)
- [B804: A stored floor outlasts the only copy of an uncommitted entry](bugs/B804-stored-floor-outlasts-its-entry.md)
- [B805: A pin starves a snapshot, and the shard stalls](bugs/B805-pin-starves-a-snapshot.md)
- [B806: A delayed undo leaves the plan of a deleted job](bugs/B806-delayed-undo-leaves-a-plan.md)
- [B807: A backup asks for ever for programs that a recovery has dropped](bugs/B807-backup-repeats-a-cut-from-before-a-recovery.md)
- [B808: The simulator's own slow consumer exceeds its stall timeout](bugs/B808-slow-consumer-exceeds-the-stall-timeout.md)
- [B850: an import of a URL succeeds without the rows that a recovery has lost](bugs/B850-url-import-misses-a-recovery.md)
- [B851: an import of a URL reads other files or paths than the client](bugs/B851-url-import-lists-other-files.md)
- [B852: an import reads a damaged export without an error](bugs/B852-import-trusts-a-damaged-export.md)
- [B853: a restored tree that is cancelled omits the writes of its children](bugs/B853-restored-tree-loses-its-usage.md)
- [B854: a late upload deletes a file of a completed restore point](bugs/B854-late-upload-deletes-a-backup-file.md)
- [B870: a parent's own read hides a conflict between its children](bugs/B870-parent-read-hides-conflict-of-children.md)
- [B871: a child runs another function than its parent has passed](bugs/B871-child-runs-another-function.md)
- [B872: the top level of a module that `main` imports can call `map_parallel`](bugs/B872-imported-top-level-forks.md)
- [B873: a cancellation drops what children have printed](bugs/B873-cancellation-drops-output-of-children.md)
- [B874: a join keeps the values of all children in memory](bugs/B874-join-retains-all-outcomes.md)
- [B900: a backup never ends after its coordinator is replaced during the write of the manifest](bugs/B900-backup-hangs-after-a-late-manifest.md)
- [B901: a damaged restore point hides the intact ones, or lets a prune delete them](bugs/B901-damaged-latest-restore-point.md)
- [B902: leaders move every few seconds if the load makes any leader slow](bugs/B902-leaders-oscillate-under-a-cpu-limit.md)
- [B903: the cut of a coordinator that fails while it opens it stays until its timeout](bugs/B903-cut-of-a-failed-coordinator.md)
- [B940: a lost state waited for the expiry of its request, and then for a late probe](bugs/B940-probe-ignored-during-request.md)
- [B950: a slow sweep blocks exports and backups until its last launch](bugs/B950-slow-launches-block-other-operations.md)
- [B951: after a node's restart, a sweep with a rate stalls for as long as it has run](bugs/B951-repeated-launches-take-the-rate.md)
- [B980: a client waited 10 s on a silent data connection or a paused forwarding replica](bugs/B980-silent-client-connections.md)
- [B981: a dead node delayed each step of an operation by 10 to 20 s](bugs/B981-tasks-for-silent-nodes.md)
- [B982: a small request on a slow link was aborted on every new connection](bugs/B982-repeated-reconnections.md)
- [B990: A cut outlasts a recovery](bugs/B990-cut-outlasts-a-recovery.md)
- [B991: A restore brings back the writes of a retry without its origin](bugs/B991-restore-omits-the-origin-of-a-retry.md)
- [B992: Restored writes without history hide a lost retry](bugs/B992-restored-writes-hide-a-lost-retry.md)
- [B993: Old disks serve while the nodes with the evidence are missing](bugs/B993-shards-serve-without-several-nodes.md)
- [B994: A provisional witness ends an audit](bugs/B994-provisional-witness-ends-an-audit.md)
