//! Failures that users have reported of similar systems. Every run passes through all checkers; the assertions here
//! add that the run reached the situation in question.

mod balancing;
mod contention;
mod delegates;
mod disk_loss;
mod idle;
mod isolation;
mod moves;
mod placement;
mod remote_input;
mod replacements;
mod routing;
mod snapshots;
mod zones;

use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_core::Config;
use meshvm_protocol::{Budget, NodeId, Placement};
use meshvm_sim::{
    Fault, FaultKind, JobEnding, JobPlan, Mode, ProgramInput, ProgramKind, Scenario, Target, run_scenario,
};
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;

/// The cluster has formed and imported its records by then.
const LAUNCH_TIME: Duration = Duration::from_secs(2);

fn get_time(milliseconds_after_launch: u32) -> Duration {
    LAUNCH_TIME + Duration::from_millis(milliseconds_after_launch.into())
}

fn build_fault(time_ms: u32, target: Target, kind: FaultKind, duration_ms: u64) -> Fault {
    Fault { time: get_time(time_ms), target, kind, duration: Duration::from_millis(duration_ms) }
}

fn build_programs(count: u32, template: ProgramInput) -> Vec<ProgramInput> {
    let build_program =
        |index| ProgramInput { id: format!("i{index}"), seed: index, partition_count: 4, ..template.clone() };
    (0..count).map(build_program).collect()
}

/// Four nodes with default settings and a reliable network, and one job of `program_count` programs of 8 stops.
fn build_scenario(program_count: u32, faults: impl IntoIterator<Item = Fault>) -> Scenario {
    let faults: Vec<_> = faults.into_iter().collect();
    let batches =
        vec![(LAUNCH_TIME, build_programs(program_count, ProgramInput { stop_count: 8, ..Default::default() }))];
    Scenario {
        jobs: vec![JobPlan {
            kind: ProgramKind::Walk,
            max_attempts: None,
            name: "job".into(),
            budget: Budget::default(),
            placement: Placement::Auto,
            batches,
            rate: None,
            has_direct_launches: false,
            client_crash_times: Vec::new(),
            ending: None,
        }],
        heal_time: faults.iter().map(|fault| fault.time + fault.duration).fold(get_time(1000), Duration::max),
        faults,
        ..Scenario::default()
    }
}

/// Runs the scenarios, and requires that each counter of `expected_counters` is positive in at least one.
fn check_scenarios(scenarios: impl IntoIterator<Item = Scenario>, expected_counters: &[&str]) -> BTreeMap<String, u64> {
    let mut totals = BTreeMap::new();
    for (index, scenario) in scenarios.into_iter().enumerate() {
        let report = run_scenario(&scenario, false).unwrap_or_else(|violation| panic!("scenario {index}: {violation}"));
        report.counters.into_iter().for_each(|(name, count)| *totals.entry(name).or_default() += count);
    }
    for &name in expected_counters {
        assert!(totals.get(name).is_some_and(|&count| count > 0), "{name} did not occur: {totals:?}");
    }
    totals
}

fn shrink_checkpoints(scenario: Scenario) -> Scenario {
    let config = Config { checkpoint_log_bytes: 2000, retained_log_bytes: 1, ..Config::default() };
    Scenario { config, ..scenario }
}

/// hazelcast/hazelcast#12952
#[test]
fn increments_apply_once_through_a_rolling_restart() {
    let faults =
        (0..4).map(|index| build_fault(20 + 700 * index, Target::Node(NodeId(index + 1)), FaultKind::Crash, 300));
    let mut scenario = build_scenario(0, faults);
    scenario.jobs[0].batches[0].1 = build_programs(10, ProgramInput { stop_count: 150, ..Default::default() });
    assert_eq!(check_scenarios([scenario], &["transfers_revived"])["result Completed"], 10);
}

/// dbos-inc/dbos-transact-ts#1206 and dbos-inc/dbos-transact-py#742
#[test]
fn zombie_custodian_commits_nothing() {
    let kinds = [FaultKind::Pause, FaultKind::CutInbound, FaultKind::CutOutbound];
    let faults = (0..8).flat_map(|index| {
        kinds.map(|kind| build_fault(0, Target::TransferRecipient { skipped_count: 5 * index }, kind, 2000))
    });
    check_scenarios(faults.map(|fault| build_scenario(12, [fault])), &["fenced_stops", "transfers_revived"]);
}

/// dbos-inc/dbos-transact-java#491
#[test]
fn launch_during_recovery_runs_once_whatever_the_clock_says() {
    let scenarios = (0..10).map(|index| {
        let restart = Fault {
            time: LAUNCH_TIME - Duration::from_millis(10 * index),
            ..build_fault(0, Target::AllNodes, FaultKind::Crash, 5)
        };
        build_scenario(8, [restart, build_fault(30, Target::Node(NodeId(2)), FaultKind::JumpClock, 5000)])
    });
    assert_eq!(check_scenarios(scenarios, &["fault JumpClock"])["result Completed"], 80);
}

/// dbos-inc/dbos-transact-py#716
#[test]
fn second_crash_at_each_step_of_a_recovery_loses_nothing() {
    let scenarios = (0..25).map(|skipped_count| {
        let second_crash = build_fault(16, Target::TransferSender { skipped_count }, FaultKind::Crash, 100);
        build_scenario(12, [build_fault(15, Target::AllNodes, FaultKind::Crash, 10), second_crash])
    });
    check_scenarios(scenarios, &["states_rebuilt"]);
}

/// etcd-io/etcd#15247
#[test]
fn leader_with_a_stalled_disk_or_process_is_replaced() {
    let scenarios = [200, 2000, 10_000].into_iter().flat_map(|duration_ms| {
        let target = Target::TransferRecipient { skipped_count: 10 };
        [FaultKind::StallDisk, FaultKind::Pause]
            .map(|kind| build_scenario(12, [build_fault(0, target, kind, duration_ms)]))
    });
    check_scenarios(scenarios, &["elections_started", "fault StallDisk"]);
}

/// The data inconsistency of etcd 3.5
#[test]
fn power_loss_at_each_step_of_a_checkpoint_skips_no_write() {
    let faults = (0..30).map(|index| build_fault(3 * index, Target::AllNodes, FaultKind::Crash, 10));
    check_scenarios(faults.map(|fault| shrink_checkpoints(build_scenario(8, [fault]))), &["checkpoints_written"]);
}

/// Launch inputs take log but hardly any memtable, so only the limit on the log holds them back.
#[test]
fn log_growth_during_a_slow_checkpoint_is_bounded() {
    const CHECKPOINT_LOG_BYTES: u64 = 1_000_000;
    const INPUT_BYTES: usize = 50_000;
    let mut scenario = Scenario { checkpoint_duration_max: Duration::from_secs(3), ..build_scenario(0, []) };
    scenario.config.checkpoint_log_bytes = CHECKPOINT_LOG_BYTES;
    let mut random = SmallRng::seed_from_u64(1);
    let build_batch = |(index, program): (u32, ProgramInput)| {
        let padding = Alphanumeric.sample_string(&mut random, INPUT_BYTES);
        (get_time(10 * index), vec![ProgramInput { padding, ..program }])
    };
    let programs = build_programs(300, ProgramInput { stop_count: 2, ..Default::default() });
    scenario.jobs[0].batches = (0..).zip(programs).map(build_batch).collect();
    let growth = run_scenario(&scenario, false).unwrap().checkpoint_log_growth_max;
    // The requests and appends of the step that reaches the limit are still logged. The job offers 15 MB.
    let limit = 2 * CHECKPOINT_LOG_BYTES;
    assert!((limit..limit + 30 * INPUT_BYTES as u64).contains(&growth), "the log grew by {growth} bytes");
}

/// restatedev/restate#4311 and #2758
#[test]
fn full_shards_that_send_to_each_other_do_not_deadlock() {
    let mut scenario = build_scenario(0, [build_fault(100, Target::Node(NodeId(2)), FaultKind::Crash, 1000)]);
    scenario.config.memory_budget_bytes = 100_000;
    scenario.jobs[0].batches[0].1 =
        build_programs(100, ProgramInput { stop_count: 8, rewrite_count: 1000, ..Default::default() });
    assert_eq!(check_scenarios([scenario], &["states_deferred"])["result Completed"], 100);
}

/// valkey-io/valkey#1783 and apache/ignite#1242
#[test]
fn endless_loop_after_writes_ends_by_cancellation_or_exhaustion() {
    let mut scenario = build_scenario(0, []);
    scenario.config.slice_gas = 500;
    let endless = ProgramInput { stop_count: 4, long_hop: 4, spin_count: u32::MAX, ..Default::default() };
    scenario.jobs[0].batches[0].1 = build_programs(6, endless);
    scenario.jobs[0].budget.gas = 5_000_000;
    assert_eq!(check_scenarios([scenario.clone()], &[])["result GasExhausted"], 6);
    // At 1 ns per unit of gas or more, no loop ends before the cancellation.
    scenario.jobs[0].budget.gas = 150_000_000;
    scenario.jobs[0].ending = Some((get_time(100), JobEnding::Cancel));
    assert_eq!(check_scenarios([scenario], &[])["result Cancelled"], 6);
}

/// restatedev/restate#3656 and #1324
#[test]
fn cancellation_and_deletion_work_in_every_state() {
    let endings =
        (0..15).flat_map(|index| [JobEnding::Cancel, JobEnding::Delete].map(|ending| (get_time(8 * index), ending)));
    let scenarios = endings.map(|ending| {
        let mut scenario = build_scenario(6, [build_fault(30, Target::Node(NodeId(3)), FaultKind::Pause, 40)]);
        scenario.network.duplicate_probability = 0.5;
        scenario.network.long_delay_max = Duration::from_secs(5);
        scenario.jobs[0].ending = Some(ending);
        scenario
    });
    check_scenarios(scenarios, &["result Cancelled", "result Completed"]);
}

/// golemcloud/golem#1798
#[test]
fn revival_restores_no_hops() {
    let faults =
        (0..8).map(|index| build_fault(600 * index, Target::TransferSender { skipped_count: 3 }, FaultKind::Crash, 50));
    let mut scenario = build_scenario(0, faults);
    scenario.jobs[0].batches[0].1 = build_programs(10, ProgramInput { stop_count: 150, ..Default::default() });
    scenario.jobs[0].budget.hops = 100;
    assert_eq!(check_scenarios([scenario], &["transfers_revived"])["result HopsExhausted"], 10);
}

/// etcd-io/etcd#10254
#[test]
fn node_with_an_empty_or_old_disk_rejoins() {
    let scenarios = (1..=4).flat_map(|node| {
        [FaultKind::WipeDisk, FaultKind::RollBackDisk, FaultKind::CorruptLog].map(|kind| {
            let target = Target::Node(NodeId(node));
            let take_backup = build_fault(5, target, FaultKind::Pause, 1);
            shrink_checkpoints(build_scenario(20, [take_backup, build_fault(60, target, kind, 50)]))
        })
    });
    check_scenarios(scenarios, &["snapshots_installed", "fault WipeDisk", "fault RollBackDisk", "fault CorruptLog"]);
}

/// Among these, a node that sends but does not receive keeps its heartbeats and pre-votes coming.
#[test]
fn programs_finish_while_one_node_stays_faulty() {
    use FaultKind::{Crash, CutInbound, CutOutbound, Isolate, Pause, StallDisk};
    let kinds = [Crash, CutInbound, CutOutbound, Isolate, Pause, StallDisk];
    let scenarios = (1..=4).flat_map(|node| kinds.map(|kind| (NodeId(node), kind))).flat_map(|outage| {
        [10, 25].map(|time_ms| Scenario {
            heal_time: get_time(time_ms),
            outage: Some(outage),
            ..build_scenario(12, [])
        })
    });
    let totals = check_scenarios(scenarios, &["outage CutInbound", "transfers_revived"]);
    assert_eq!(totals["result Completed"], 48 * 12);
}

/// Evenly loaded shards store consecutive links of a program under equal log indexes.
#[test]
fn rebuild_ignores_a_duplicate_link_from_another_shard() {
    let scenarios = (0..10).map(|seed| {
        let mut scenario = Scenario { seed, heal_time: get_time(15_000), ..build_scenario(0, []) };
        scenario.jobs[0].batches[0].1 = build_programs(12, ProgramInput { stop_count: 40, ..Default::default() });
        scenario.config.memory_budget_bytes = 5_000;
        scenario.network.long_delay_max = Duration::from_millis(30);
        scenario.network.duplicate_probability = 1.0;
        scenario
    });
    check_scenarios(scenarios, &["states_rebuilt"]);
}

/// The checker's own test: commits do not extend the completion timeout.
#[test]
fn program_that_commits_without_finishing_in_time_is_reported() {
    let mut scenario = Scenario { sync_duration_max: Duration::from_millis(400), ..build_scenario(0, []) };
    scenario.jobs[0].batches[0].1 = build_programs(1, ProgramInput { stop_count: 100, ..Default::default() });
    check_scenarios([scenario.clone()], &["result Completed"]);
    scenario.jobs[0].batches[0].1[0].stop_count = 900;
    assert_eq!(run_scenario(&scenario, false).unwrap_err().promise, meshvm_sim::Promise::NoProgramIsLost);
}
