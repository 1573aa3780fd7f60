//! Losses that a shard cannot repair by itself. A run that stalls goes on with the operator's recovery.

use meshvm_sim::Operation;

use super::*;

fn build_node_fault(time_ms: u32, node: u32, kind: FaultKind, duration_ms: u64) -> Fault {
    build_fault(time_ms, Target::Node(NodeId(node)), kind, duration_ms)
}

/// Five nodes. The job's client crashes after the faults, and launches all programs again.
fn build_loss_scenario(faults: impl IntoIterator<Item = Fault>) -> Scenario {
    let mut scenario =
        Scenario { mode: Mode::Unrestricted, node_count: 5, data_shard_count: 5, ..build_scenario(40, faults) };
    scenario.jobs[0].client_crash_times.push(get_time(600));
    scenario
}

fn list_neighbors(first_index: u32) -> [u32; 3] {
    [0, 1, 2].map(|offset| (first_index + offset) % 5 + 1)
}

fn count_recoveries(totals: &BTreeMap<String, u64>) -> u64 {
    totals.iter().filter(|(name, _)| name.starts_with("recovered")).map(|(_, count)| count).sum()
}

/// A shard that started again, empty, would accept the client's retry as new launches.
#[test]
fn shard_that_lost_all_three_disks_stalls_until_it_is_recovered() {
    let wipe = |node| build_node_fault(500, node, FaultKind::WipeDisk, 10);
    let totals = check_scenarios((0..5).map(|index| build_loss_scenario(list_neighbors(index).map(wipe))), &[]);
    // Each run launches the job once, and one more job after the recovery.
    assert_eq!((count_recoveries(&totals), totals["programs_launched"]), (5, 5 * 2 * 40));
}

#[test]
fn cluster_that_lost_every_disk_stalls_until_it_is_recovered() {
    let scenario = build_loss_scenario((1..=5).map(|node| build_node_fault(500, node, FaultKind::WipeDisk, 10)));
    assert_eq!(check_scenarios([scenario], &["recovered, forgetting jobs"])["programs_launched"], 2 * 40);
}

#[test]
fn recovery_from_a_lagging_replica_repeats_no_stop() {
    let scenarios = (0..5).flat_map(|index| (0..6).map(move |step| (list_neighbors(index), 10 * step)));
    let scenarios = scenarios.map(|([first, second, survivor], time_ms)| {
        let wipes = [first, second].map(|node| build_node_fault(time_ms + 450, node, FaultKind::WipeDisk, 10));
        build_loss_scenario([build_node_fault(time_ms, survivor, FaultKind::Isolate, 500)].into_iter().chain(wipes))
    });
    assert_eq!(count_recoveries(&check_scenarios(scenarios, &["recovered"])), 30);
}

/// The third replica lacks the last commits, but knows that the other two once had more than they have now.
#[test]
fn two_old_copies_are_detected_by_the_third_replica() {
    let scenarios = (0..5).map(list_neighbors).map(|[first, second, survivor]| {
        let faults = [first, second].into_iter().flat_map(|node| {
            let take_backup =
                Fault { time: Duration::from_millis(500), ..build_node_fault(0, node, FaultKind::Pause, 1) };
            [take_backup, build_node_fault(500, node, FaultKind::RollBackDisk, 10)]
        });
        let mut scenario =
            build_loss_scenario(faults.chain([build_node_fault(250, survivor, FaultKind::Isolate, 250)]));
        scenario.jobs[0].batches[0].1 = build_programs(40, ProgramInput { stop_count: 100, ..Default::default() });
        scenario
    });
    let totals = check_scenarios(scenarios, &[]);
    assert_eq!((count_recoveries(&totals), totals["regressions_detected"]), (5, 0));
}

/// The three copies agree with one another, so only other shards can tell.
#[test]
fn three_old_copies_are_detected_by_other_shards() {
    let scenarios = (0..5).map(|index| {
        let faults = list_neighbors(index).into_iter().flat_map(|node| {
            [build_node_fault(5, node, FaultKind::Pause, 1), build_node_fault(120, node, FaultKind::RollBackDisk, 10)]
        });
        build_loss_scenario(faults)
    });
    assert_eq!(count_recoveries(&check_scenarios(scenarios, &["regressions_detected"])), 5);
}

/// Node 2 restarts, and hears of entries that only node 1 has. For all that it knows it has acknowledged them itself,
/// so after node 1 has lost them, no candidate is good enough.
#[test]
fn entry_that_is_lost_during_a_restart_stalls_the_shard_until_it_is_recovered() {
    let faults = [
        build_node_fault(0, 1, FaultKind::CutOutbound, 60),
        build_node_fault(50, 2, FaultKind::Crash, 20),
        build_node_fault(50, 3, FaultKind::Crash, 1000),
        build_node_fault(400, 1, FaultKind::WipeDisk, 1500),
    ];
    let scenario = Scenario { node_count: 3, ..build_loss_scenario(faults) };
    assert_eq!(count_recoveries(&check_scenarios([scenario], &[])), 1);
}

fn build_move_scenario(seed: u64, faults: impl IntoIterator<Item = Fault>) -> Scenario {
    let mut scenario = Scenario { seed, node_count: 3, ..build_scenario(0, faults) };
    scenario.jobs[0].batches[0].1 = build_programs(8, ProgramInput { stop_count: 60, ..Default::default() });
    scenario.operations.push((LAUNCH_TIME, Operation::Join));
    scenario
}

/// A new voter that restarts needs answers from all members, although the map does not list it yet. So its restart
/// and a death are two failures, and the outage must wait until it has recovered.
#[test]
fn restart_of_a_new_voter_counts_as_a_failure() {
    let scenarios = (1..=3).flat_map(|node| (0..12).map(move |step| (node, 200 + 50 * step))).map(|(node, time_ms)| {
        let faults = [
            build_node_fault(time_ms, 4, FaultKind::Crash, 10),
            build_node_fault(time_ms, node, FaultKind::CutInbound, 500),
        ];
        let mut scenario = build_move_scenario(1, faults);
        (scenario.heal_time, scenario.outage) = (get_time(time_ms + 20), Some((NodeId(node), FaultKind::Crash)));
        scenario.config.rebuild_timeout = Duration::from_secs(2);
        scenario
    });
    check_scenarios(scenarios, &["outage Crash"]);
}

/// The same holds if it has lost its disk, and has yet to learn of its replicas from the map.
#[test]
fn outage_waits_for_a_new_voter_that_has_lost_its_disk() {
    let scenarios = (1..=3).flat_map(|node| (0..4).map(move |step| (node, 200 + 100 * step))).map(|(node, time_ms)| {
        let mut scenario = build_move_scenario(1, [build_node_fault(time_ms, 4, FaultKind::WipeDisk, 10)]);
        scenario.jobs[0].batches[0].1 = build_programs(4, ProgramInput { stop_count: 600, ..Default::default() });
        (scenario.heal_time, scenario.outage) = (get_time(time_ms + 20), Some((NodeId(node), FaultKind::Crash)));
        scenario.config.rebuild_timeout = Duration::from_secs(2);
        scenario
    });
    for scenario in scenarios {
        check_scenarios([scenario], &["fault WipeDisk", "outage Crash"]);
    }
}

/// It must not believe a replica that still takes it for a learner.
#[test]
fn new_voter_that_loses_its_disk_waits_for_all_members() {
    let scenarios = (0..10).map(|seed| Scenario {
        move_fault_duration: Some(Duration::from_millis(300)),
        heal_time: get_time(6000),
        ..build_move_scenario(seed, [])
    });
    check_scenarios(scenarios, &["move faults", "fault WipeDisk"]);
}

/// Node 1 hears of the last commits from node 2, which then loses them too. Node 3 has never had them.
#[test]
fn replica_that_still_rejoins_passes_on_what_it_has_heard() {
    let faults = [
        build_node_fault(0, 3, FaultKind::Isolate, 1500),
        build_node_fault(0, 1, FaultKind::Pause, 1),
        build_node_fault(0, 2, FaultKind::Pause, 1),
        build_node_fault(700, 1, FaultKind::RollBackDisk, 10),
        build_node_fault(1000, 2, FaultKind::RollBackDisk, 10),
    ];
    let scenarios = (0..3).map(|seed| Scenario { seed, node_count: 3, ..build_loss_scenario(faults) });
    assert_eq!(count_recoveries(&check_scenarios(scenarios, &[])), 3);
}

/// Seven nodes and two shards, so the node that joins gets no replica.
fn build_join_scenario(faults: impl IntoIterator<Item = Fault>) -> Scenario {
    let operations = vec![(get_time(1000), Operation::Join)];
    Scenario { node_count: 7, data_shard_count: 1, operations, ..build_loss_scenario(faults) }
}

#[test]
fn recovery_gets_the_map_from_a_node_without_replicas() {
    let scenario = build_join_scenario((1..=7).map(|node| build_node_fault(4000, node, FaultKind::WipeDisk, 10)));
    check_scenarios([scenario], &["joins", "recovered, forgetting jobs"]);
}

/// The surviving replica of the metadata shard has the join, so the recovered cluster moves replicas to that member.
#[test]
fn node_whose_join_was_not_answered_before_a_recovery_gets_its_replicas() {
    let scenarios = [1020, 1050, 1080].map(|time_ms| {
        let wipes = [2, 3].map(|node| build_node_fault(time_ms, node, FaultKind::WipeDisk, 10));
        Scenario { operations: vec![(get_time(1000), Operation::Join)], ..build_loss_scenario(wipes) }
    });
    check_scenarios(scenarios, &["joins after a recovery"]);
}

/// The metadata shard has lost no job, only maps.
#[test]
fn old_copies_of_the_metadata_shard_are_detected_by_a_later_map() {
    let scenarios = [1050, 1100, 1150, 1200].map(|time_ms| {
        let faults = (1..=2).flat_map(|node| {
            [
                build_node_fault(950, node, FaultKind::Pause, 1),
                build_node_fault(time_ms, node, FaultKind::RollBackDisk, 10),
            ]
        });
        build_join_scenario(faults.chain([build_node_fault(950, 3, FaultKind::Isolate, 400)]))
    });
    check_scenarios(scenarios, &["regressions_detected", "recovered"]);
}

/// Returns the audit messages that a power cut of the whole cluster causes, without those that relays forward.
fn count_audit_messages(node_count: u32, data_shard_count: u32) -> u64 {
    let power_cut = build_fault(500, Target::AllNodes, FaultKind::Crash, 100);
    let mut scenario = Scenario { node_count, data_shard_count, ..build_scenario(4, [power_cut]) };

    scenario.config.relay_threshold = node_count.try_into().unwrap();
    let totals = check_scenarios([scenario], &[]);
    assert!(totals["shards_confirmed"] > data_shard_count.into());
    totals["audit"]
}

#[test]
fn audit_traffic_follows_the_node_count_and_not_the_shard_count() {
    // Each pass is a request and a response per pair of nodes. One pass per pair of shards would be 51,200 messages.
    let message_count = count_audit_messages(10, 160);
    assert!(message_count <= 10 * 2 * 10 * 10, "{message_count} messages");
}

#[test]
#[ignore = "takes minutes; run it with --release --nocapture to measure"]
fn audit_traffic_of_a_large_cluster_is_a_few_passes() {
    // The simulated clients visit the shards one at a time, so with 1,600 shards they exceed the stall timeout.
    for node_count in [100, 400] {
        let message_count = count_audit_messages(node_count, 400);
        println!("{node_count} nodes: {message_count} messages");
        assert!(message_count <= 5 * 2 * u64::from(node_count).pow(2));
    }
}

#[test]
fn new_cluster_and_single_restart_need_no_audit() {
    let totals =
        check_scenarios([build_scenario(4, [build_node_fault(500, 2, FaultKind::WipeDisk, 100)])], &["fault WipeDisk"]);
    assert_eq!(totals.get("audit"), None);
}

/// A shard is on three consecutive nodes of the six, so each shard has one failure.
#[test]
fn disk_loss_during_the_restart_of_a_node_of_other_shards_needs_no_operator() {
    for (node, delay_ms) in (1..=6).flat_map(|node| [0, 15, 100, 400].map(|delay_ms| (node, delay_ms))) {
        let faults = [
            build_node_fault(20, node, FaultKind::Crash, 10),
            build_node_fault(20 + delay_ms, (node + 2) % 6 + 1, FaultKind::WipeDisk, 10),
        ];
        // `Mode::WithinPromise` would turn the loss into a crash. The operator acts from `heal_time` on.
        let (mode, heal_time) = (Mode::BeyondPromise, get_time(10_000));
        let mut scenario =
            Scenario { mode, heal_time, node_count: 6, data_shard_count: 6, ..build_scenario(0, faults) };
        scenario.jobs[0].batches[0].1 = build_programs(20, ProgramInput { stop_count: 100, ..Default::default() });
        let report = run_scenario(&scenario, false).unwrap();
        let is_in_time = |time: &&Duration| (faults[1].time..heal_time).contains(*time);
        let counts = (report.counters["fault WipeDisk"], report.result_times.values().filter(is_in_time).count());
        assert_eq!(counts, (1, 20), "node {node}, delay {delay_ms} ms");
    }
}

/// The whole cluster goes back in time and repeats an epoch, so only the results that the client has read show the loss.
#[test]
fn client_reports_results_that_a_rollback_without_evidence_has_lost() {
    let faults = [
        build_fault(300, Target::AllNodes, FaultKind::Crash, 10),
        build_fault(2000, Target::AllNodes, FaultKind::RollBackDisk, 10),
    ];
    let mut scenario =
        Scenario { mode: Mode::Unrestricted, node_count: 3, data_shard_count: 1, ..build_scenario(0, faults) };
    let reader = ProgramInput { stop_count: 1, read_only_hops: vec![1], ..Default::default() };
    (scenario.jobs[0].batches[0].1, scenario.jobs[0].rate) = (build_programs(100, reader), 30.try_into().ok());
    // In other seeds, a read meets the rollback before the run does.
    let has_report = (0..32).any(|seed| match run_scenario(&Scenario { seed, ..scenario.clone() }, false) {
        Ok(report) => {
            report.list_request_kinds().contains("ClusterRequest::ReportLostResults")
                && (report.counters["regressions_detected"] > 0 && count_recoveries(&report.counters) == 1)
        }
        Err(violation) => {
            assert!(violation.follows_undetectable_rollback, "seed {seed}: {violation}");
            false
        }
    });
    assert!(has_report, "no run has stalled the shard with ReportLostResults");
}

/// The surviving replica has the launches and lacks their results. The last launch keeps the job open until the loss.
#[test]
fn restore_after_a_recovery_loads_lost_results() {
    let [first, second, survivor] = list_neighbors(1);
    let wipes = [first, second].map(|node| build_node_fault(5000, node, FaultKind::WipeDisk, 10));
    let faults = [build_node_fault(30, survivor, FaultKind::Isolate, 5000)].into_iter().chain(wipes);
    let mut scenario = Scenario { mode: Mode::BeyondPromise, has_backup: true, ..build_loss_scenario(faults) };
    let job = &mut scenario.jobs[0];
    job.client_crash_times.clear();
    // The backup follows a random batch.
    let late_programs = job.batches[0].1.split_off(30);
    job.batches.extend(late_programs.into_iter().map(|program| (get_time(2500), vec![program])));
    job.batches[1].0 = get_time(5500);
    let has_load = (0..4).any(|seed| {
        let report = run_scenario(&Scenario { seed, ..scenario.clone() }, false).unwrap();
        report.list_request_kinds().contains("RestoreRequest::LoadResults")
            && report.counters.contains_key("restores after a recovery")
    });
    assert!(has_load, "no restore has sent LoadResults");
}

/// The last phase of these runs stops one replica of the catalog between a job and its retry, and wipes the other two.
#[test]
fn retry_that_has_written_and_that_the_catalog_loses_is_not_repeated() {
    let scenarios = (0..4).map(|seed| Scenario {
        seed,
        mode: Mode::BeyondPromise,
        has_client_rounds: true,
        node_count: 5,
        data_shard_count: 5,
        ..build_scenario(1, [])
    });
    let totals = check_scenarios(scenarios, &[]);
    // A separate retry replaces no result.
    assert_eq!([totals["jobs with a lost retry"], totals["refusals after a recovery"]], [2, 4]);
}

/// Every second start on an empty disk has the old release. The followers of the metadata shard apply the activation themselves.
#[test]
fn old_release_on_an_empty_disk_stops_after_the_activation() {
    let scenarios = (0..16).map(|index| Scenario {
        seed: index.into(),
        upgrade_time: Some(LAUNCH_TIME),
        heal_time: get_time(5000),
        ..build_scenario(4, [build_node_fault(250 * index, 2 + index % 2, FaultKind::WipeDisk, 10)])
    });
    check_scenarios(scenarios, &["upgrades", "stops of an old release"]);
}

/// The surviving replica is cut off after the launches, and so misses the deletion of the job. A later deletion would find a job with writes.
#[test]
fn recovered_shard_keeps_no_key_of_a_deleted_job() {
    let scenarios = (0..5).map(list_neighbors).map(|[first, second, survivor]| {
        let wipes = [first, second].map(|node| build_node_fault(5000, node, FaultKind::WipeDisk, 10));
        let faults = [build_node_fault(30, survivor, FaultKind::Isolate, 5000)].into_iter().chain(wipes);
        let mut scenario = build_loss_scenario(faults);
        scenario.jobs[0].client_crash_times.clear();
        let reader = ProgramInput { stop_count: 1, read_only_hops: vec![1], ..Default::default() };
        scenario.jobs[0].batches[0].1 = build_programs(40, reader);
        scenario.jobs[0].ending = Some((get_time(1000), JobEnding::Delete));
        scenario
    });
    assert_eq!(count_recoveries(&check_scenarios(scenarios, &[])), 5);
}
