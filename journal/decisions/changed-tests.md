# Second reading of tests that were changed after they failed

The reader wrote none of these tests or changes. A label such as K36 numbers one finding, which can have several rows. K36, K37 and K41 belong to the fixes of B38, B131 and B98, and were not read,
except for the two rows that name them.

## Restored or tightened

| Change | Outcome |
|---|---|
| K38: seconds with a checkpoint do not count toward the simulator's 90 s (1579724, f621f8c) | The old limit was wrong for a budget of 6 KB, but the exemption covered every scenario. It now covers only budgets below 16 MiB, which no node accepts. Three quarters of the seeds have such a budget. 500 seeds pass. |
| K42: 30 seeds instead of 3 (716fc45) | The first 3 seeds are checked by themselves again, beside the 30. Their ratios are 0.99 to 1.08, against the limit of 1.5. |
| The large-job test's limit of 0.5 s (see also K37) | No commit has the limit of 0.2 s. The test now has it, and passes. |
| `directory_that_is_put_back_proves_the_loss`: a second job (ec08cd6, K36) | The old test was right. [The fix of B38](../bugs/B038-recovery-drops-stops.md) has restored its workload. |
| K5: the model excludes losses during `cluster init` | The old search was right. [The fix of B136](../bugs/B136-founding-over-a-lost-commit.md) searches them again, with up to two faults and one epoch. The loss of all three disks stays excluded, rightly: the nodes then have the files and arguments of new ones. |

## Confirmed: the old test was wrong, and the new one is as strict

| Change | Reason |
|---|---|
| `directory_that_is_put_back_proves_the_loss`: the wait (9ea6a53) | The old wait also matched a rejoining replica, before any entry was lost. The commit only adds assertions. |
| The simulator's lasting outage also waits until every voter has its replica | Seed 52570 crashed node 3 for good while a wiped voter of the same shard had no replica yet. That is a second failure, after which a stall is right. The old condition saw only replicas that exist. The seed now has its outage after the rebuild, and passes. No second reader has confirmed that. |
| K40: a learner's unapplied entries (995ee32) | A leader sends an entry before its own sync, so a power cut leaves the same disks, and must need no operator. Applied entries, and the search for evidence, still count. |
| K42: clients ask the known leader (c0d6426) | Only in scenarios without faults. With the old clients, one run takes 1.65 s against 1.6 s; they ask followers on purpose and then sleep, which says nothing about placement. |
| K44: a key function that changes the list being sorted | Python leaves the effect undefined. The manual lists the difference. |
| K45: up to 1,000 seeds (15835b7) | Every seed that ran still runs with every check. Only the coverage of a conflict may come from a later one. |
| K45: the lock holder visits every node (d540eac, 7c530ce) | The test checks the HTTP schema, and had assumed that priorities follow real time. Its assertions are the same. |
| K45: one home in the idle checkpoint test (6eb3394) | It subtracts the counts of separate runs, which must begin identically. Its limits are the same. |
| K45: half the pages in the memory monitor test (ad46f15) | The kernel's count is approximate. The required size rose from 32 to 64 MiB, and the release counts are the same. |
| K45: timing assumptions (3b74c24, 9811219) | Waits on state replace races, and no assertion is weaker. The rebuild test now requires a snapshot for every rebuilt replica. |
| K45: the first cluster map is not compared (3c3b971) | The simulator itself gives that map to every node. Every later version is compared. |
| `defer_accesses` and its three callers (6338ae5) | One cut expired after 16 s. Each cut now opens before its predecessor closes, and the assertions are the same. |
| Raw import requests with `known_index` (6b96c63) | `BatchImported` replaces `Done`. `BatchOutdated` is neither that response nor an error, so it cannot pass for an expected refusal. |
| `repeated_detached_run_fails_if_programs_are_abandoned` (1b767a0) | Both runs now share a job, which is the harder case, and the message is checked. B278 has changed the exit status. |

5bcc47c has had a test and a planted bug since dcd5260: `crash_during_the_checkpoint_of_an_override_keeps_the_previous_replica`.

## Changes since 0.2.0

Another reader, who wrote none of them, read every existing test that changed from d5d442c to 24246d3, and the earlier ones named here.
Those without a row only follow a changed interface, gain cases, or are expected failures that now pass.

### Restored or tightened

| Change | Outcome |
|---|---|
| Two cases of B179 were replaced in `copies.rs` | The old test was right: both are lost updates again. They are expected failures, as are three more triggers that [the fix of B252](../bugs/B252-refilled-dict-false-conflict.md) leaves unchecked. |
| `small_value_is_checked_against_records_beyond_its_origin_limit`: one more record | The old case had begun to pass. It is now a plain test. |
| A sum of `Counter`s may take 40 bytes per record, not 0 | The old limit required the lost update of its third record. The sum is now also in the test of a bounded state. |
| `long_stops_and_short_writers_*`: two of eight seeds (2e963bd) | Both versions depend on the seeds. `short_writer_outdates_a_long_stop_once_and_waits_for_its_repeat` constructs the event, and fails if the writer is not deferred. |
| `initialization_does_not_reuse_the_id_*` compared only the ids | The old test was wrong to refuse a request that names no founding, as a new client's does. A request for the lost founding must now be refused. |
| `source_keeps_the_log_*`: 22 KB, not 80 KB (fca464c) | Keeping the log without a limit was B203. The new test waits longer, and fails if the keepalives are ignored. The old workload runs again, and must end with one more snapshot per shard. |
| Two tests of `copies.rs` lost their bound on the origins of a value (6b3efd3) | The reader of that commit found both weaker. They and [the bound](../bugs/B181-origins-fill-state.md) are back, with 8 more bytes per origin for its key (B294). |
| K39: a disk loss during the restart of a node that shares no shard with it | `disk_loss_during_the_restart_of_a_node_of_other_shards_needs_no_operator` passes for 24 combinations of node and delay. The seeds keep their rule per cluster. |
| K44: a non-ASCII format character in bytes | CPython 3.11.7 raises `OverflowError` while it formats its own `ValueError`. A test now requires the `ValueError`. |
| The reproducer of B53 is inconclusive since 79a251f | It stalls the fourth request of the first connection to the data shard's leader. That is now the control connection, which carries one request; the other ten are on the second. With index 0 it stalls a renewal before the cut opens, and passes also without the fix. With the stall on the second connection, it passes, and fails without the fix. `backup_has_no_result_of_a_cancellation_that_its_catalog_lacks` constructs the same order, checks the entries of the backup, and fails without the fix. |

### Confirmed

| Change | Reason |
|---|---|
| `placement.rs`: contention of 2,000 ms, not 1,600 | It must outlast the programs, and the fix of B38 adds a sync of up to 2 ms to each of 200 hops. Some runs take 1.82 s. The ratios and the 6 MiB are the same, with a quarter more contention. |
| `directory_of_the_replaced_cluster_*` requires an exit, not a rebuild | A node that emptied itself could destroy the last copy of the other cluster. The old assertion stays, and later writes are now checked. |
| `import_and_scan_fail_if_*` | It has lost a `job list` that helped the commands, and also runs without the metadata shard. |
| B164's expected failure | It put back an old marker, which a power cut can no longer leave. `nothing_commits_before_the_sync_marker_is_durable` fails without the marker's sync. |
| `many_small_values_*` checks no size | The old limit of 20 bytes per record was below the documented 46. The new test has the symptom, a state at its limit. |
| `log.rs`: damage to synced records is reported | The old tests required B164. Every offset is still damaged, and an unsynced end must still be cut. A log that ends before its replay position is now corrupt. |
| The simulated operator restarts the nodes that a refused recovery names (B410) | No assertion has changed. |
| The format fixtures get later modification times (B403) | The assertions are the same. Only unit tests show that an original does not count as a copy. |
| B138's panic test | It asserted the lost write. Its workload is the same. |
| `interrupt_restore` (f2b8faa) and `defer_accesses` | The wait asks the metadata shard for the same error. The deferral no longer expires during the test. |
| B142's test, against the script that found it | The script compares the time at which a stop ended, which no promise names. The test allows no stale stop after the hop's arrival. It has no paused process. |
| `repeated_detached_run_fails_if_programs_are_abandoned`: one job, not two | That is the harder case, and the error's text is now checked. |

## Less strict, and not restored

| Change | What is unchecked |
|---|---|
| `check_open_result_stream` pauses its client during the restore (2f554ad) | A second reader found it narrower: no client runs during the audit. |
| The format fixtures are unpacked without their times (2c62511) | The assertions are the same, but the fixtures avoid the `accept-disks` that a copied directory of 0.2.0 now needs. |
| Two tests of `abandoned_retries.rs` pass `--repeat-writes` (f56e00b) | They lose shard 0, which now requires it. A second reader found the same assertions. |
| The simulator accepts an uneven first placement after a change of tokens (aed27e8) | A second reader confirmed that it exempts only the placement that was exempt before. |
| `cleared_copy_of_the_current_dict_*` and `current_record_without_a_field_*` (e554a0a, 4318f6d) | Parts of B179 and B351 were undone, and their cases are expected failures. A second reader confirmed both decisions, and found 24 dropped cases that still held. Those are back. |
| The reproducer of B34 | It is wrong: it takes one `cluster wait` as proof of service, before the clients' report stalls the shard. A second reader found `rollbacks.rs` stricter on the error, the stall and the recovery. They now also require the exact ids in the output, and `two_open_clients_repeat_no_result_after_a_rollback` has both clients open and running during the audit. |
| K40: any violation is accepted after a rollback without evidence | Confirmed. No protocol can detect that rollback, and a repeated program carries its effects to every shard, so the exemption cannot be per shard. Later rollbacks with evidence must still be detected. The classifier shares `find_contradiction` with the audit, so it misses what that misses. After a recovery, earlier jobs are checked only for duplicates and budgets. |
| K42: the variant with a large heap | It is in no commit of `placement.rs`. A new one, with 512 KiB of hashes and 24 seeds, has ratios of 0.98 to 1.01 against the limit of 1.5. But it takes 290 s, and fails the test's other limits: a run sends 650 MB, against 790 MB when always moving, and up to 93 more states than it has hops. The traffic is the custody chain, which logs a whole state after each 48 deltas: with one seed, 6.9 MB of links under `auto` and `move` alike, which two followers make 14 MB of `auto`'s 21 to 25 MB (`move`: 145 MB). The kept tests' padding compresses to almost nothing. The extra states did not occur in that seed. The variant is not kept. |
| K43: at most 2,000 programs in the isolation benchmark (9c542de) | Confirmed. It is a benchmark, and an open loop above capacity cannot end. At the limit, its latencies omit the delay of the launch. Why the measured job starved was not investigated. |

## The check of writes by key

A reader who did not write [that change](vm-read-set.md) ran the old `conflicts.rs`, `copies.rs` and `origin_costs.rs` of 027f131 against it, with a
second program as the writer in the copy tests, and compared each assertion. Every conflict that is gone follows a read of the current record or the
program's own write, which the design gives up. The only new conflicts are three values computed from a stale record and one `delete` after a stale `get`, as designed.

| Change | Outcome |
|---|---|
| `merging_records_takes_bounded_gas_and_state_for_each` and `origins_of_a_small_value_leave_the_state_small` were deleted | Both still hold. Restored as `merging_records_takes_bounded_gas_for_each_and_a_small_state`, with 4 KiB in all instead of 48 bytes per record. |
| `origins_of_many_small_values_leave_the_memory_to_a_later_stop` was deleted | Restored, as a second case of the test with one value. |
| The two tests `put_of_a_temporary_*`, and the repeated merge into the current record | They had the only lone programs that put a copy repeatedly. Restored with a second writer. |
| `copy_of_a_merge_with_a_reduced_stale_record_conflicts` was deleted | Three of its seven copies are plain, and are back. The others follow a reread. |
| Two statements that must not conflict: an emptied work queue, and a list with appended tuples | Restored. |
| The other deleted tests of rereads, sums, groups and pruning | Confirmed. They test limits that no longer exist, and `check_covers_each_of_many_records_beside_a_full_state` is stricter. |
| `merged_value_is_checked_against_each_of_its_records` gained a `get_many` | Confirmed. After only the scan, all 100 keys would conflict. |
| `image_of_format_version_1_resumes_with_the_same_outcome` is atomic | Confirmed. A flat image has no read set, so the gas of a plain program would differ. The fixtures still resume plain programs. |
| Python: the tests of `ConflictError` in `Store` | Confirmed, as the contract of B249. The cluster's side of the deleted agreement cases is in the VM's tests. |
| The serializability program and the chaos program catch `ConflictError` | Confirmed. Both write after an earlier stop's read on purpose. The handler reads and writes in the same stop, so the stop has the same effect, and the checks are unchanged. The handlers would also hide a false conflict, which only the VM's tests detect. |
| `walk.py` and the chaos program increment counters across hops | Confirmed. They only add work and a check. |
| `changed_semantics.tar.zst` | Less strict, and not restored: both releases now give the same result, so its test no longer tells whose rules applied. |

## The production client in the simulator

These are the changes of [that move](client-in-the-simulator.md). Rules were removed one at a time, by run-time switches in one debug build.

| Change | Outcome |
|---|---|
| `small_jobs_do_not_wait_for_the_checkpoints_of_a_large_one`: one run with a rate, instead of 2,000 batches | Less strict, and restored. A run keeps its rate after a lag, so it makes no burst: the test failed without the quota, but passed without the pacing of [B131](../bugs/B131-burst-after-checkpoint.md). The batches are back, sent without the client. Without the pacing, seeds 1 and 9 now take 0.56 and 1.39 s. The run with a rate stays as a second test, with one seed; without the quota of a purge it passes. |
| The same test's failure with "small1 took 652 ms" | It hid no defect of the product. The form with a rate failed in the same way (642 ms) until the simulator's executor lost no more wake-ups. The original load, seeds and limit of 200 ms pass. |
| `old_copies_of_the_metadata_shard_are_detected_by_a_later_map`: seeds 1 to 4 | Less strict, since one of 16 runs sufficed instead of one of 4. Restored to seed 1, which passes again. It fails without `find_lost_map`. Either of that function's two callers suffices alone. |
| `programs_finish_while_one_node_stays_faulty`: a second outage time | Confirmed by reading. All 24 old runs remain, each program must complete, and only the revival may come from the new ones. |
| `three_old_copies_are_detected_by_other_shards`: a client may report the loss | Confirmed. All five proofs come from other shards, and the test fails if the audit ignores them. |
| A loss that a client reports leads to the recovery | Less strict, and tightened. It excused every invalid response, and also runs with only empty disks. Now it excuses only the two errors of a loss, and only with old copies. |
| `retire_job` checks total counts | Less strict, because the catalog caches them. Each home is asked again. |
| Tokens are compared by name | Less strict. The whole token is compared again, as it crosses the connection. |
| After a recovery, a late launch may get `JobAbandoned` | Confirmed by reading. It starts nothing, and a recovered shard may have lost the deletion. Without a recovery only `JobDeleted` passes. |
| With a backup and a recovery, the restore replaces the new job | Confirmed by reading. Seeds without a backup, and all earlier scripted tests, keep the old checks. |
| Seeds 41937 and 93715 | Confirmed. Without the fix of [B100](../bugs/B100-snapshot-storm.md), seed 41937 stalls, and both tests of `scripted/snapshots.rs` fail. Seed 93715 was not run alone. |
| Seed 52570 | It had lost its schedule: it passes without `has_every_replica`. `outage_waits_for_a_new_voter_that_has_lost_its_disk` replaces it, but **does not need that condition either**; none of about 400 scripted schedules did. The condition only delays the simulator's own outage, so without it a seed could raise a false alarm, but hide no defect. |
| Six kinds of requests were exempt | Seeds now send `ScanJobs`, when a paused restore resumes after another has completed. Scripted tests require `ReportLostResults` and `LoadResults`. `meshvm-client` never sends the other three. The search for a schedule of `LoadResults` found [B710](../bugs/B710-recovered-shard-keeps-a-deleted-job.md). |

## The outage after a new voter has lost its disk

With two syncs per hop, `outage_waits_for_a_new_voter_that_has_lost_its_disk` failed its own coverage check in 6 of 12 scenarios, and no promise. The
outage waits until every node has recovered and has its replicas, which was 2.1 s after the wipe, and the job of 300 stops ended after 1.4 s. The programs now make 600 stops. The seed,
the faults and the assertions are unchanged, and in all 12 scenarios the outage begins at least 0.9 s before the job ends.

A second reader accepted that. In the trace that it read, the node had caught up after 0.8 s, and later moves probably delayed the outage. There the node became a voter only after the wipe, and
the test does not assert that some scenario wipes a voter.

It also accepted two other changes. `late_batch_is_refused_by_another_leader_and_after_a_recovery` now requires exactly `ImportLost` after a recovery (B561).
`origin_of_a_retry_is_listed_…` had asserted the behavior of B655; its checks of a purge no longer cover a separate retry.

## A command that started before its nodes

`interrupted_abandon_completes_after_a_restart` failed once on a loaded machine with "Connection refused" from all three addresses: it ran its command
right after spawning the nodes, as it did in `027f131`. It now waits until node 1 accepts connections, and for nothing else.

A second reader accepted that, by reading: both clients fail at once if every address refuses connections, and the test still does not wait for a leader.

## The record store

A reader who wrote none of the record store read these changes.

| Change | Outcome |
|---|---|
| Lockstep clusters finish their merges after each checkpoint | Right for an idle node, but a busy one postpones merges, and its snapshots then include replaced values. The two `rebuild_ends_under_writes_…` tests now leave the deltas that a busy node does, and pass with their limits. With that backlog in every test, only `receiver_that_is_far_slower_…` exceeds its 60 s, and its cluster is idle. |
| `scattered_writes_fill_a_batch_…` and `overridden-shard-commits-records-ahead` are deleted | Confirmed: partial commits no longer exist. |
| `crash_during_the_checkpoint_of_an_override_…` | Confirmed. It has eight crash points instead of two. |
| `snapshot_chunk_bytes` in `snapshots.rs` | Confirmed. A chunk had one whole value before too, and no limit has changed. |
| `long_stops.rs`, `stalled_loads.rs` | Confirmed. The limit is still half of all reads, and the expected failure still fails. |
| `catch_up.rs` | Confirmed. It no longer counts other keys, which these tests hardly write. They catch up from the log, so no snapshot's bytes escape the count. |
| `records/compaction.rs` | Confirmed. The ratio is the same, and now covers the record files and the report. |
| `tests/chaos.rs`, `remote_runs_share_a_cluster_…` | Both gain checks. |
| The simulator's log damage has no bound by an incomplete checkpoint | It can now remove more of the log. |
| `expiry_of_half_the_data_frees_half_the_space` | Confirmed. 134% follows from the documented quarter of the base, and one large expiry must reach 101%. |
| `deltas_are_merged_while_…` | Confirmed. Its limit is the documented one. |

## Running programs in backups

Three checks required that a running plain program is `unknown` after a restore. `each_program_runs_once_after_a_backup_and_a_restore_under_faults`, which was
`no_program_runs_twice_…`, now requires that every program completes with each ticket once, under the same faults. Its retry of `unknown` programs has nothing left to
refuse; `restore_of_only_records_resumes_nothing` has that check. The fixture of the current format expects the same after a restore as in the original cluster. The simulator's
`check_restore` replays all programs instead of counting stops.

## Exports to a URL

`url_is_refused_as_a_path` no longer includes `export --output`, which now takes URLs. `test_no_url_leaves_the_locations` requires that the same URL is refused
without a location. The count of described HTTP operations has grown by the seven new ones, and `Api.send_request` also validates responses with the status 202.

## Slow nodes

Two tests required that a lagging node still leads after 8 s, which was the fixed threshold that B303 reports. `lagging_leader_resigns_if_its_acknowledgements_wait_behind_a_backlog` now
requires that it leads after 3.5 s and is replaced after 7 s instead of 16. `node_that_receives_no_large_messages_leads_nothing_until_it_does` requires that it leads after 3 s.
The expected failures of B303, B312 and B398 are ordinary tests. The last lost one assertion, that an election is not early, because it allows none.
`promises_hold_under_every_kind_of_fault` has 15 rounds instead of 12, one for each kind of fault. `a_failed_gateway_is_replaced_even_by_the_node_that_it_has_not_reached` now has a runtime.
## Imports on the nodes

`verify_sparsely` now takes its verdict from the digests, as `bench full-size` does, and requires that the export agrees with them.

## Backups at a URL

The count of described HTTP operations includes the four new ones.
`url_is_refused_as_a_path` no longer lists `backup` and `restore`, which take a URL now. `invalid_arguments_are_refused` checks a URL outside every location.

## The second reading of the bulk tests

A second reader accepted, by reading, the changes for running programs in backups, for exports to a URL and for imports on the nodes. Each is as strict as the test that it replaces.
`test_export_is_read_back_exactly_and_only_if_it_is_complete` expects the new wording of its message, and the simulator's check of a manifest also requires each file's checksum.

`operator_ends_the_stall_that_ok_to_stop_predicts` now starts its nodes with `--pin-delay=86400`, because pins would end that stall without the operator; its assertions are the same. `promises_hold_under_every_kind_of_fault` has a 16th round,
for `restart-while-pinned`. The fault `restart-beside-dead` no longer waits for a stall if the restarted node has used a pin. In the model's `restart_survivor`, the peer renews its pin after the restarted node has caught up, as rule 3 now requires.
The simulator's final outage begins only once no replica is pinned, and its operator releases the pins of replaced and removed holders.

A second reader accepted those changes by reading. With the default delay, the old assertions of `operator_ends_the_stall_that_ok_to_stop_predicts` describe a stall that no longer exists, and two new process tests cover the default.
The simulator's final outage no longer checks that a shard goes on when a node fails just before a release. That is the new contract, which a lockstep test states.
A pin that was never released would also have prevented that outage silently, so a run without a dead node must now end without pins.

## Tests that expected a restore to end running programs

`restored_job_retries_its_failed_programs_and_never_an_unknown_one` never ended, because its endless program now continues after a restore and the retry waits for it. It has moved to
`export/running_programs.rs`, and restores a backup without the states of running programs, as formats 2 and 3 store it. It checks the same exit code and count of writes after two retries, and now every result instead of two.
`backup_is_made_while_a_job_runs_and_is_restored_into_a_cluster_of_another_size` expects the immediate repeat of its restore to write nothing, as the manual says, and expects the earlier refusal after another job.

## The second reading of slow nodes and backups at a URL

A second reader accepted both sets of changes, by reading. The two tests of a lagging node require a faster handover, and still forbid one in the first 3 s. `leaders_stay_while_all_nodes_send_long_messages` keeps the rule that
equal backlogs move no leader. The assertion that B398's test has lost follows from the one that it keeps.

## The simulator's stall timeout

A run has stalled if nothing is committed for 30 s. That now includes the first output of each task of a persisted operation, beside launches, stops and results ([B802](../bugs/B802-backup-beside-a-dead-node-exceeds-the-stall-timeout.md)).
The 30 s, and the 90 s in which all clients must finish, are unchanged.

The check has since become stricter, and accepts no run that it rejected before. A task counts for the cluster only while no node holds a stop, and each operation also needs a new task of its own every 30 s.
With a memory budget below that of a real node, seconds with a checkpoint do not count toward the latter. A task that is redone for a new cut still counts for its own operation.

## The `detach` keyword, and the late upload of an abandoned cut

`test_every_option_of_a_command_has_a_type` exempted `--detach` for all commands, and so rejected the typed keyword of imports and exports. It now exempts only `run` and `job retry`.

`test_late_upload_of_an_abandoned_cut_deletes_no_file_of_the_restore_point` paused the leader of the metadata shard at the first upload, which it took for the catalog. Its cluster had no job, so the catalog had no file, and the first upload was a
record file of any node. If the paused node had not begun an upload, it had nothing to delete, and the test waited in vain. The test now runs a job first. It also asserts that the held upload is a job file, that the restore point
has a file with the same content, and that the late file is gone before the restore starts. Its timeouts are unchanged.

## A second reading of the stall check and of three tests

By reading only. All were accepted.

| Change | What it no longer catches |
|---|---|
| The simulator's stall check (B802) | It is slightly weaker. Any operation's new task resets the 30 s timeout, also one that is redone for a new cut or import round, so a temporary stall elsewhere can be missed. A stuck operation still fails at the unchanged limits of 90 and 900 s. |
| The retry of a restored job | Its assertions are stricter, but it no longer makes the backup and the restore through the command line. |
| The repeated restore | Nothing. |
| The `detach` keyword | Nothing. |
| The late upload | A cluster without jobs, and a late record file, which it had reached by chance. |
## Full disks

`promises_hold_under_every_kind_of_fault` has a 17th round, for `full-disk`, which also changes the order of its faults. The chaos workload repeats an import of a URL that a full disk has refused, and then applies the same checks.
In the simulator, a command that may be interrupted may also end with a full disk, and an operation may fail with one. Ten of 31 consecutive seeds have that fault.

## A second reading of the tests of full disks and of `--combine`

By reading only. All were accepted.

| Change | What it no longer catches |
|---|---|
| The 17th round of the chaos test | Nothing that it asserted. Its seed gives another order of faults. |
| The repeated import of a URL in `meshvm chaos` | The records between a refused import and its repeat. The repeat has the same checks. |
| A full disk as the end of a simulated command or operation | It is slightly weaker. The refusal is accepted at any time, also while no disk is full, and a command that may not fail repeats it like `Busy`. A node that stays full would still stall the seed, and the lockstep tests assert when refusals begin and end. |
| The simulator's tree workload, which shares helpers with that of `--combine` | Nothing. It reads the records and the changes of a finished job in two commands, and checks both as before. |

## Cuts and retries after a recovery

`replaced_process_that_returns_stops_and_says_why` also asserts the sync of the directory. The test of a lost retry of an earlier format shares its setup with a new one. Tests that send `Open` name an incarnation.

## Balancing by weights

The simulator's check `is_balanced` compared replica counts. It now requires that no replica could move to a node that is lighter by more than the replica's weight. Without large shards that is the same condition.

## A power cut with a missing node

The simulator's check of rollbacks required that no disk at all contradicts a shard that serves. For a shard that serves beside a stalled one, it now leaves out the nodes that the stalled replicas wait for and those that are down, paused or cut off, which is the contract of the manual.
A commit that only those nodes have counts as lost: in unrestricted seeds 78, 247 and 286, two disks went back to before a move, and only isolated nodes had any trace of it.
Everything else is checked as before. Eight of 37 consecutive seeds have such a power cut, and all seeds vary the delay of the stalled replicas. `promises_hold_under_every_kind_of_fault` has another round, which changes the order of its faults.
The model's test `deferred_comparison_also_detects_what_an_uncertain_disk_has_lost` is deleted, because uncertain logs now count in every search.

**Second reading: the check of rollbacks was rejected, and the other changes accepted.** It excused any number of nodes, also running ones that no replica waited for, and so hid wrong answers that the earlier code had prevented ([B993](../bugs/B993-shards-serve-without-several-nodes.md)).
It now excuses one node, only if all stalled shards wait for that node alone, and only among five or more. That much is needed by any design that serves without the node. It still does not check the detection after that node's return.


Four nodes now wait. So the lockstep tests of `missing_nodes.rs` set `outside_peer_count_min` to 0 and keep their assertions, and a new one has the default. On four nodes, as in `promises_hold_under_every_kind_of_fault`,
the fault `power-cut-without-node` waits until the stalled shards name the node. The test of real processes has six nodes, and is unchanged.

## The check of `bench full-size`, and sorted imports

| Test | Change |
|---|---|
| `verify_sparsely` in `meshvm-workload` | It passes the range of a job's inputs instead of their file, and compares digests with `compute_digest_change`. The corruptions and the expected messages are the same. |
| `file_has_no_effect_beside_a_lock_or_an_open_cut` | Its steps moved into a function that the test of a client's file shares. |
| The simulator's imports | Half of them are sorted, which moves the schedules of all seeds. |

## Cluster versions

The reader wrote none of these changes, and accepts all of them.

| Change | What it no longer catches |
|---|---|
| The two handshake tests of the execution fingerprint now test the VM and Unicode versions | Nothing in the handshake. They cover the same three ranges of versions, and two refusals instead of one. The hash itself noticed every edit of the VM, and `golden/vm.txt` notices only those that change one of its cases. That is the price of an explicit version. |
| The test of the VM's pinned dependencies moved to the compiler's golden test | Nothing. It has one exemption less, and the golden file also records the pinned versions. |
| A converted fixture may have any supported format version | Nothing while a release supports one version. With two, it would accept a start that raises the version, which the test of `choose_format_version` and the rollback in `scripts/test-upgrade.sh` refuse. |
| The test of earlier cluster maps also decodes version 3 | Nothing. The truncated map loses as many more bytes as the new fields have. |
| 12 of 37 consecutive seeds have an upgrade and up to four more faults | Nothing. These are drawn after the scenario's other faults, and the test of the seeds requires three more mechanisms. |
| `test_every_operation_matches_its_schema` also sends `POST /v1/cluster/upgrade` | Nothing. It failed because it requires a request for every operation. |

## Limits of the balancing, and a full temporary directory

| Test | Change |
|---|---|
| The simulator's `is_balanced` | With a large shard, a node that has 1.25 times the mean replica count need not take more ([B1017](../bugs/B1017-large-shard-idles-half-of-a-cluster.md)). Without one, the check is the same. |
| The simulator's imports | The temporary directory of a fifth of the sorted ones becomes full. |
| `stopped_import_has_stored_exactly_the_reported_first_rows` | It uses a small window. It requests the stop between two polls, and failed once because one poll had read the whole file. The assertions are the same. |

## Launches by the nodes, and joins before a recovery

| Test | Change |
|---|---|
| `run_case` in `tests/bench.rs` | It requires that `sweep` reports no latency, as the manual says of programs that the nodes launch. Every other case must still report one. |
| The simulator's check of the placement | After a recovery it tolerated a member whose join had no answer, but not the moves to it, which wait for the rebuild timeout of 60 s. That member's machine now starts, and the check has no exception. |
| `idle_nodes_store_their_deletions_however_little_log_those_take` | It required idle checkpoints of two nodes in one schedule, but a node whose last checkpoint follows its last deletions needs none. Seeds 1 to 8 have 1, 2, 4, 3, 2, 2, 2 and 3. It now runs five seeds. All must keep the upper bound and write no later checkpoint, and most must reach the lower bound. |
| `hot_set_that_alternates_slowly_lowers_no_weight_before_its_end` | It required the same number of new weights as a load with only the last two phases, at most 4. But the schedule decides whether a weight doubles a second time, which gave 4 against 3. It keeps the limit of 4, and now also requires that exactly two falls follow the load. |
| `groups_follow_the_failure_domains_and_displaced_nodes_are_no_gateways` | It sets the 20 gateways that were the default, since 50 groups do not divide its four domains. The two other tests of gateways follow the groups of 8. |

A second reader accepted the changes of the idle and the balancing test, by reading. The first is weaker per seed. The second ignores the direction of a change, so one fall and rise during the load could pass.
## The simulator's check of a stop of the old release

It required that some node had adopted the map with the activation. It now also accepts that the stopping node has applied that map, which proves the same commit ([B1085](../bugs/B1085-simulator-rejects-an-early-stop-of-the-old-release.md)).
A stop before the commit, or with a prepared disk, still fails.

## A second reading of the stall timeout, the balance, the gateways and the sorted imports

The reader wrote none of these changes.

| Change | Verdict |
|---|---|
| A stall timeout per operation | Accepted. The cluster's timeout is reset in fewer cases than before, and the operation's own one only adds failures. |
| The stop of the old release (B1085) | Accepted. An applied activation is committed, and the disk must still be unprepared. |
| The sorted imports of the simulator, whose sizes grow with the row count | Accepted. No check has changed, and imports of fewer than 256 rows keep their sizes. Half of the imports no longer test plain batches. |
| `missing_nodes.rs` with `outside_peer_count_min` 0 | Accepted. No assertion has changed, and the setting only makes more shards serve. The default has its own test and planted bug. |
| The gateway test with 20 groups | Weaker, because it no longer ran the default. It now runs both, and with the default exactly 4 of 400 nodes have a gateway in another domain although their own has candidates. |
| The gateways' rows and columns | Weaker, because it required only that each column is used. It now requires 6 or 7 gateways in each. |
| The small window of the stopped import | Weaker, because no stop met the default number of parts in flight. A third case has the default window, and requires exactly the reported rows, also if the stop comes too late. |

## Coverage that depended on one seed

A second reader accepted these. Every seed that ran the last phase before still runs it, with the same checks, and the scripted test asserts exact counts.

| Test | Replacement |
|---|---|
| `some_seeds_lose_a_retry_that_has_written` reached its case in 1 of 200 seeds | `retry_that_has_written_and_that_the_catalog_loses_is_not_repeated` has four runs, all of which must lose the retry, with the same checks. The last phase now generates its own job, instead of requiring that a random round had failures, so more random seeds run it too. |
| `old_release_stops_before_the_leader_adopts_the_activation` ran seed 20589 | It asserted only that some old release stops, and failed when the schedule moved. `old_release_on_an_empty_disk_stops_after_the_activation` has 16 runs, of which 7 had such a stop. |

The tests of seeds 4043, 5033, 7209, 20043, 41937 and 93715 asserted only their scenarios, or that some round had run. They have been [replaced](#tests-that-replayed-a-seed).

## Further workloads of `meshvm chaos`

| Test | Change |
|---|---|
| `meshvm chaos` | It also runs jobs with `--inputs URL`, and imports in sorted runs. Its side workloads now derive their random streams from their names, so a seed gives them other choices. The undo and the combined job of a round had one stream, and three further pairs had one in round 0. The main workload and the faults keep their streams. |


## A second reading of the last changes for 0.3.0

The reader wrote none of these changes, and judged them by reading.

| Change | Verdict |
|---|---|
| The scripted lost retry | Accepted, and stricter. It requires exact counts in four runs, instead of one occurrence in 200 seeds. |
| The scripted stop of an old release | Accepted. It has the old assertion, over 16 schedules. Like the old test, it does not assert that a stop precedes the leader's adoption of the map, which was the case of B1085. |
| The random streams of the side workloads of `meshvm chaos` | Accepted. No check, limit or distribution has changed, and workloads that shared a stream are now independent. |
| The loss of the catalog wipes the current replicas of the metadata shard | Accepted. The recovery is still required, and the wipe now always causes the loss. |

## The preview of a stop that runs out of gas

The reference run of `meshvm chaos` now previews such a stop with the program's own journal entries, without which it raised a conflict that no node can see ([B1246](../bugs/B1246-chaos-rejects-a-right-gas-exhaustion.md)).
The comparison with the result is unchanged.

## Failures of the final seeds that were the simulator's

A [second reader](#a-second-reading-of-the-last-changes-for-030) accepted these. Each seed passes with its change, on the commit on which it had failed.

| Seeds | Defect of the check | Change |
|---|---|---|
| 10316 and 18824, `--beyond-promise` | The loss of the catalog wiped the founding replicas of the metadata shard, after the balancer had moved one. So no recovery was needed, which counted as a failure. | It wipes the current replicas. |
| 70, in CI | The workload drew one pause after another without a bound, here 14, and went on for 30 s after its job had ended. That counted as a stall. | It pauses a job at most 8 times, which changes 1% of those rounds. |

## A second reading before the release

The reader wrote none of these changes. Seed 70 was traced on the old workload, and the others were judged by reading.

| Change | Verdict |
|---|---|
| At most 8 pauses of a job (5d50dfec) | Accepted: the test was wrong, and the stall hides no product bug. The last `run` ended at 33.5 s. In the following 30 s only the loop of pauses ran, and each of its commands succeeded unless the simulator killed it. The check of stalls counts none of them as progress. The 30 s and the checks of each pause are unchanged. |
| The feed is not compared after `--timeout` (131dda4f) | Accepted. The outcome of the feed is then an error, not a success. |
| The preview of a stop that runs out of gas (f95c2033) | Accepted: the checker was wrong. A node runs the stop on the whole partition, which has the program's earlier entries, and the old copy lacked them. The preview still has to run out of gas, with the same usage apart from the gas. The saved history was not replayed again. |

## The second reading for cluster version 5

The reader wrote none of these changes, and compared each with its commit. A verdict is by reading unless it names a planted bug.

### Earlier changes that had no second reader, or were accepted as weaker

| Change | Verdict |
|---|---|
| The simulator's check of rollbacks excused one missing node (2568e2c5) | Weaker, and gone with its mechanism. No node is excused. |
| `missing_nodes.rs` and `power-cut-without-node` (2568e2c5) | Replaced. The lockstep tests have the default settings, and require that no shard serves. |
| The sizes of the simulator's sorted imports (6ba4b55f) | Accepted. It changed a workload that exceeded the time limit, but no check. The simulator has no import of thousands of runs. |
| The simulator's restore waits for the catalog (452ca0f4) | Accepted, and stricter: within the promise, a stalled catalog now fails the run. |
| The machine of an unanswered join starts (29e9fb9c) | Accepted. The check has lost an exception. A member that never starts after a recovery is not simulated. |
| `is_balanced` (8df395c9, 49681780) | Accepted. With equal weights it is the old condition, and both exceptions are rules of the placement that have their own tests. |
| `slow-node` stops its node for 180 ms instead of 135 ms (6cb2a2fe) | Accepted. The fault asserts no detection, and ends after 14 s in any case. The simulator throttles with periods from 30 ms on. |
| The small window of the stopped import (a6956324) | Restored earlier, by a third case with the default window. |
| No latency for `sweep` (ffc9c5d2), the gateway groups (e8fe3318), the launch notice (13a68814) | Accepted. The first requires that no latency is reported, the second runs the default again, and the third also requires the exit status. |
| `outage_waits_for_a_new_voter_that_has_lost_its_disk` | Accepted. Its condition is the simulator's own, and can only prevent a false alarm. |
| A task of any operation reset the stall timeout (196381d5) | Restored earlier, by the timeout per operation. |
| A refusal for a full disk was accepted at any time (6fca541d) | Tightened. The simulator requires that a fault has filled the named disk, and that the refusal reports less than the reserve. `meshvm chaos` requires that a `full-disk` fault has begun. Neither limits how long a refusal may outlast the fault; the lockstep tests do. |
| The idle checkpoints of most of five seeds (619df3ce) | Restored. `each_idle_node_stores_its_deletions_in_one_checkpoint` requires exactly one checkpoint of each node, and catches `idle-node-keeps-its-deletions`. |

### Changes since 66d9ce06

| Change | Verdict |
|---|---|
| `wipe` and `rollback` wait on three nodes (B1334) | The wait is right, because a fault beside the unrepaired disk exceeds the promises. But it ran `cluster accept-disks` if a shard asked for that, which one lost disk must never need. It now only waits. |
| A rollback's preparation waits for health | Accepted. Its kill could meet an unrepaired disk of the previous round. |
| `restart-while-pinned` counts the dead node's shards in each poll | Accepted. If the count were too low, the restart would find no pin, and the fault would fail. |
| `power-cut-without-node` waits for a stall of all shards | Accepted, and stricter on four nodes. It observes one moment; `missing_nodes.rs` requires that the stall lasts. |
| `power-cut` tears one of a segment's two headers | Accepted. The log's end is still uncertain. |
| The workloads of `meshvm chaos` report their timeouts | Accepted. A timeout still fails the run. |
| The simulator runs version 5, and upgrades from 4 | Accepted. No check has changed, and the upgrade now crosses real differences. Version 4 runs only before the activation, in 12 of 37 seeds. |
| `revocation_reaches_…` expects map 3, and `nothing_is_rebuilt_…` an unchanged map | Accepted. Both are exact, and the second also notices a map whose proposer has died. |
| `init_completes_an_init_that_a_power_cut_has_interrupted` | Accepted, with the same assertions. It does not cover a power cut after the activation and before the end of `cluster init`. |
| `omit_skipped_fields` in the golden test | Accepted. A released field that becomes skipped still differs, and a skipped variant is not omitted. A skipped first field raises a false alarm. |
| `RESTORE_IN_PLACE` renames the write stamp back | Accepted. A block-level snapshot does so, and the old command has its own test. |
| The test of a segment's creation, and the errors of two foundings | Accepted. The first has four cases instead of one. The texts no longer say which founding is earlier, which the lockstep test checks by their ids. |
| `shard_restarts_from_a_lagging_replica_…` passes `--forget-jobs` | Accepted. It loses two disks of the metadata shard, and its assertions are the same. |
| The overtaken restore, in the simulator and on processes | Accepted, and stricter: it must succeed, and write nothing. |
| The oracle of `random_interleavings.rs` | Accepted. It requires more conflicts, and allows a `delete` the false conflicts after a scan that it allowed a `put`. |
| The level of `bench atomic-conflict` lasts for a least count (B1388) | Accepted. The test is unchanged. |

### Tests that replayed a seed

Each replacement fails with the planted bug beside it.

| Seeds | Replacement | Planted bug |
|---|---|---|
| 7209 (B803) | `backup_leaves_a_replica_whose_disk_hangs` | `task-waits-for-a-hanging-disk` |
| 20043 (B805) | `pin_ends_a_download_from_an_excluded_source` | `download-outlasts-the-exclusion-of-its-source` |
| 4043 (B806) | `delayed_undo_leaves_no_plan_of_a_deleted_job` | `delayed-undo-plans-a-purged-job` |
| 5033 (B807) | `cut_from_before_a_recovery_cannot_be_read` | `late-request-opens-a-cut-after-a-recovery` |
| 41937, 93715 (B100) | `live_followers_that_wait_for_checkpoints_copy_no_snapshot` | `log-of-a-live-follower-is-deleted` |

The first versions of two replacements passed with their bugs. A disk that hung before the backup did not reach the wait for a checkpoint, and a later rule had made the fix of B806 redundant.

### The classifier of rollbacks

It called the audit's own comparisons, so it excused whatever those missed. It now reads the raw ledgers and watermarks of the disks, and compares every transfer itself (`rollback_evidence.rs`). Writing that comparison
found [B1560](../bugs/B1560-audit-misses-an-overtaken-transfer.md). It still takes a replica's floor, and what a node has logged, from the core.

A rollback without evidence no longer excuses an exceeded budget or an unhealthy node. It still excuses the other promises in every shard, because a repeated program carries its effects everywhere.

### The last changes for cluster version 5

| Change | Verdict |
|---|---|
| `full_disk_deletions.rs` leaves an eighth of the reserve instead of a tenth | Accepted. The simulated pages have doubled, so fewer of them are free. |
| `checkpoint-ignores-copied-pages` is deleted | Less strict, so it is restored. Its lockstep test had missed it, and the unit test `bound_of_scattered_deletions_has_a_page_per_key` now catches it. |
| The simulator damages no log before a partial checkpoint | Narrower. A real start reports such a loss as damage, for which `WipeDisk` stands. |
| `stale_confirmation_in_one_rejoin_answer_…` waits for generation 1 | Accepted. It is exact, and the assertions are the same. |
| Two tests of lost retries expect `unknown` and a refusal | Accepted. They had asserted a retry that could repeat lost writes. |
| `request_kinds` exempts `CloseSeries` and `LowerFloor` | Accepted. Each exemption names the test that sends the request. |

### The fixes of regressions

| Change | Verdict |
|---|---|
| A lockstep command can time out | Accepted. Its deadline is 55 s instead of 60 s, and callers that expect success still panic. |
| `operator_gives_up_an_uncommitted_…` is expected to fail | Accepted. The fix of B1420 is reverted. |
| The client's mock answers `GetJobDefinition` | Accepted. It returns one definition, so it cannot test a different one. |
| The oracle of `random_top_levels.rs` is a new program that imports the function, instead of a loop | Less strict, because the contract is weaker ([decision](imports-of-children.md)). It cannot see B1580, which has its own test. |
| `children.rs` and `test_store_agreement.py` expect a value where they expected a refusal | Less strict, for the same reason. The case of a top level that raises only in a child still applies, and is restored. |
| The tests of a file's version | Slightly less strict, as B1476 and its known issue say. None of them covers the coordinator's call of `check_local_files`. |

### The planted bugs

Of 467 planted bugs, 421 were caught, on three commits shortly before this one. The machine was overloaded, so a bug without a named test got only 16 to 48 seeds.
No test or seed that caught a bug failed without it.

| Planted bug | Defect | Repair |
|---|---|---|
| `sync-marker-is-not-synced` | It called a method that had become private, and broke the shared build. `--edits-only` cannot notice that. | It calls the public method. |
| `invalid-header-counts-as-intact` | It edited a value that the fix of B720 overwrites. | It edits the deciding line. |
| `partly-merged-deltas-are-not-marked` | It named a test that no longer depends on the mark. | It names the test of an interrupted merge. |
| `audit-ignores-contradictions`, `changes-precede-decisions` | The seeds that ran missed them. | Each has a test that constructs its order. |

The other 46 ran again with more seeds, beside two later ones. Of those 48, 46 were caught, the last by seed 365. These two were missed, because the fix of B1309 also covers the cases that had caught them:

| Planted bug | Repair |
|---|---|
| `purged-origin-counts-as-no-retry` | Its test purged one shard, so the others still had the origin. A new test purges all of them. |
| `separate-retry-without-writes-loses-its-origin` | It names the lockstep test that lists such an origin, instead of relying on seeds. |

Both are now caught.

## A slow home's runs

`only_a_slow_home_passes_its_runs_to_its_neighbours_and_any_of_them_may_fail` failed after a change of the client had moved its one schedule. No promise was broken; no run was passed beside the crash.
Of the seeds 0 to 7, two pass runs in that case, both on `66d9ce06` (1 and 3) and on the changed code (3 and 4). So the test depended on its seed.
It now takes the first of 8 seeds that passes runs with and without the crash, checks all promises in each run on the way, and requires that seed 1 and that seed pass none without a slow node. A second reader found a first version with 24 seeds less strict than the measured rate.

## The chaos test

On `d09bc69b`, `meshvm chaos` with the arguments of `promises_hold_under_every_kind_of_fault` passed 20 of 20 runs. They ran two at a time beside the test suite, at load averages of 27 to 72 on 32 cores.

## Seeds with overflow checks

With `--profile checked` on `9eb147a2`, the seeds 0 to 599 passed. So did 300 seeds in each of `--beyond-promise` (from 1000), `--unrestricted` (2000), `--undo` (3000), `--late-requests` (4000) and `--replacements` (5000).

## Gas of a parent

A tester's comparison of runs with and without faults reported 33 differences of gas, of at most 272, and no other violation. All were in programs whose children had read different patterns of equal records.
VM version 2 merges equal scans of siblings by their digests (`mark_concurrent`), so a parent's gas depends on the order of its children's stops. The promise of equal gas holds only for an equal order. No second reader has checked this explanation.
