//! Programs that leave their input at the home shard.

use std::collections::BTreeSet;
use std::time::Duration;

use meshvm_protocol::NodeId;
use meshvm_sim::{Fault, FaultKind, ProgramInput, Scenario, Target};
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;

use crate::{build_fault, build_programs, build_scenario, check_scenarios, get_time};

const PROGRAM_COUNT: u32 = 150;

/// All programs queue for two partitions, and read two bytes of their 40 KB at each stop. The offset depends on
/// the records, so a stop that runs again often misses again.
fn build_congested_scenario(faults: impl IntoIterator<Item = Fault>) -> Scenario {
    let mut scenario = build_scenario(0, faults);
    let template = ProgramInput { stop_count: 8, padding: "0123456".repeat(6000), ..Default::default() };
    let programs = build_programs(PROGRAM_COUNT, template).into_iter();
    scenario.jobs[0].batches[0].1 = programs.map(|program| ProgramInput { partition_count: 2, ..program }).collect();
    scenario.config.memory_budget_bytes = 2 << 20;
    scenario
}

#[test]
fn first_program_leaves_a_small_input_at_home_only_if_many_are_planned() {
    for (planned_count, is_remote) in [(1, false), (50_000, true)] {
        let mut scenario = Scenario { planned_count, ..build_scenario(0, []) };
        let template = ProgramInput { stop_count: 8, padding: "0123456".repeat(3000), ..Default::default() };
        scenario.jobs[0].batches[0].1 = build_programs(1, template);
        assert_eq!(check_scenarios([scenario], &[])["input_parts_requested"] > 0, is_remote);
    }
}

#[test]
fn input_of_a_few_kilobytes_stays_at_home_only_with_relays_between_hosts() {
    for (spans_hosts, relay_threshold, is_remote) in [(true, 3, true), (false, 3, false), (true, 128, false)] {
        let mut scenario = Scenario { planned_count: 50_000, ..build_scenario(0, []) };
        (scenario.config.spans_hosts, scenario.config.relay_threshold) = (spans_hosts, relay_threshold);
        let template = ProgramInput { stop_count: 8, padding: "0123456".repeat(700), ..Default::default() };
        scenario.jobs[0].batches[0].1 = build_programs(10, template);
        let counters = check_scenarios([scenario], &[]);
        let part_count = counters["input_parts_requested"] + counters["input_parts_prefetched"];
        // Only the last stop of a program needs the whole input.
        assert_eq!(2 * part_count > counters["stops_committed"], is_remote, "{counters:?}");
    }
}

#[test]
fn state_travels_without_its_input_and_keeps_the_parts_that_every_stop_reads() {
    const STOP_COUNT: u32 = 40;
    let mut scenario = build_scenario(0, []);
    let template = ProgramInput { stop_count: STOP_COUNT, padding: "0123456".repeat(30_000), ..Default::default() };
    scenario.jobs[0].batches[0].1 = build_programs(1, template);
    let counters = check_scenarios([scenario], &["input_parts_requested"]);
    assert!(counters["state_bytes_sent"] / counters["states_sent"] < 10_000, "{counters:?}");
    // Each stop reads the request's keys, and a new part of the padding. The result reads all of it.
    assert!(counters["input_parts_requested"] < u64::from(STOP_COUNT) + 10, "{counters:?}");
    assert_eq!(counters["inputs_requested"], 1);
}

#[test]
fn stops_within_one_host_request_a_part_only_after_a_failed_read_or_write() {
    let scenario = Scenario { shares_inputs: true, ..build_congested_scenario([]) };
    let [shared, requested] = [scenario, build_congested_scenario([])].map(|scenario| check_scenarios([scenario], &[]));
    assert!(shared["input_parts_requested"] > 0, "{shared:?}");
    assert!(3 * shared["input_parts_requested"] < requested["input_parts_requested"], "{shared:?} {requested:?}");
}

#[test]
fn shared_parts_are_right_whichever_node_fails() {
    let faults = (1..=4).map(|node| build_fault(30, Target::Node(NodeId(node)), FaultKind::Crash, 700));
    let scenarios = faults.map(|fault| Scenario { shares_inputs: true, ..build_congested_scenario([fault]) });
    assert_eq!(check_scenarios(scenarios, &["states_rebuilt"])["result Completed"], 4 * u64::from(PROGRAM_COUNT));
}

#[test]
fn parts_are_right_whichever_node_fails() {
    let kinds = [FaultKind::Crash, FaultKind::Pause, FaultKind::CutInbound];
    let faults = (1..=4).flat_map(|node| kinds.map(|kind| build_fault(30, Target::Node(NodeId(node)), kind, 700)));
    let scenarios = faults.map(|fault| build_congested_scenario([fault]));
    let counters = check_scenarios(scenarios, &["input_parts_requested", "inputs_requested", "states_rebuilt"]);
    assert_eq!(counters["result Completed"], 12 * u64::from(PROGRAM_COUNT));
}

#[test]
fn states_are_compressed_between_hosts() {
    let [plain_bytes, packed_bytes] = [false, true].map(|compresses_transfers| {
        let mut scenario = build_scenario(0, []);
        (scenario.config.spans_hosts, scenario.config.compresses_transfers) = (true, compresses_transfers);
        let template = ProgramInput { stop_count: 8, padding: "0123456".repeat(300), ..Default::default() };
        scenario.jobs[0].batches[0].1 = build_programs(10, template);
        let counters = check_scenarios([scenario], &["states_sent"]);
        assert_eq!(counters["fenced_states"], 0);
        counters["state_bytes_sent"] / counters["states_sent"]
    });
    // A state that stays on its node is not compressed.
    assert!(3 * packed_bytes < 2 * plain_bytes, "{packed_bytes} and {plain_bytes} bytes per state");
}

#[test]
fn previews_request_most_parts_and_survive_the_failure_of_their_sender() {
    let faults = [FaultKind::Crash, FaultKind::Pause, FaultKind::CutInbound]
        .map(|kind| build_fault(30, Target::TransferSender { skipped_count: 9 }, kind, 700));
    let scenarios = faults.map(|fault| {
        let mut scenario = build_scenario(0, [fault]);
        let template = ProgramInput { stop_count: 40, padding: "0123456".repeat(30_000), ..Default::default() };
        scenario.jobs[0].batches[0].1 = build_programs(2, template);
        scenario.config.relay_threshold = 3;
        scenario
    });
    let counters = check_scenarios(scenarios, &["elected"]);
    assert!(counters["input_parts_prefetched"] > counters["input_parts_requested"], "{counters:?}");
    // A state that was sent as a preview is not sent again with its token.
    assert!(4 * counters["states_sent"] < 5 * counters["stops_committed"], "{counters:?}");
}

/// Programs of 8 stops start 20 ms apart. Each visits `partition_count` partitions, from `stride` after its predecessor's.
fn build_run_ahead_scenario(stride: u32, partition_count: u32, faults: impl IntoIterator<Item = Fault>) -> Scenario {
    const PROGRAM_COUNT: u32 = 30;
    let mut scenario = build_scenario(0, faults);
    let build_batch = |(index, program): (u32, ProgramInput)| {
        let padding = Alphanumeric.sample_string(&mut SmallRng::seed_from_u64(index.into()), 200_000);
        (
            get_time(20 * index),
            vec![ProgramInput { first_partition: index * stride, partition_count, padding, ..program }],
        )
    };
    let programs = build_programs(PROGRAM_COUNT, ProgramInput { stop_count: 8, ..Default::default() });
    scenario.jobs[0].batches = (0..).zip(programs).map(build_batch).collect();
    scenario.partition_count = PROGRAM_COUNT * stride + partition_count;
    scenario.config.relay_threshold = 3;
    scenario
}

#[test]
fn home_predicts_the_parts_of_programs_that_rarely_read_a_changed_record() {
    let counters = check_scenarios([build_run_ahead_scenario(150, 150, [])], &["stops_run_ahead"]);
    assert!(2 * counters["stops_predicted"] > counters["stops_committed"], "{counters:?}");
    assert!(2 * counters["input_parts_requested"] < counters["stops_committed"], "{counters:?}");
}

#[test]
fn only_a_slow_home_passes_its_runs_to_its_neighbours_and_any_of_them_may_fail() {
    let slow = build_fault(0, Target::Node(NodeId(1)), FaultKind::ThrottleCpu(Duration::from_millis(200)), 5000);
    let count_moved_runs = |seed, faults: Vec<Fault>| {
        let mut scenario = Scenario { seed, node_count: 9, data_shard_count: 9, ..build_scenario(0, faults) };
        (scenario.config.spans_hosts, scenario.config.relay_threshold) = (true, 3);
        (scenario.planned_count, scenario.partition_count) = (50_000, 5000);
        let padding = "0123456".repeat(700);
        let programs = build_programs(200, ProgramInput { stop_count: 20, padding, ..Default::default() });
        let programs = programs.into_iter().map(|program| ProgramInput { partition_count: 5000, ..program });
        scenario.jobs[0].batches = vec![(get_time(500), programs.collect())];
        check_scenarios([scenario], &["stops_predicted"])["runs_adopted"]
    };
    let crash = build_fault(2000, Target::Node(NodeId(2)), FaultKind::Crash, 700);
    // Only some schedules detect the slow node while its runs last.
    let passes_runs =
        |&seed: &u64| count_moved_runs(seed, vec![slow, crash]) > 0 && count_moved_runs(seed, vec![slow]) > 0;
    let seed = (1..=8).find(passes_runs).expect("no schedule passes runs both with and without a crash");
    for seed in BTreeSet::from([1, seed]) {
        assert_eq!(count_moved_runs(seed, Vec::new()), 0);
    }
}

#[test]
fn first_programs_of_a_job_get_predictions() {
    let mut scenario = build_run_ahead_scenario(150, 150, []);
    scenario.jobs[0].batches.truncate(1);
    let counters = check_scenarios([scenario], &["stops_run_ahead"]);
    assert!(2 * counters["stops_predicted"] > counters["stops_committed"], "{counters:?}");
}

#[test]
fn first_runs_end_early_if_the_stops_read_no_input() {
    let mut scenario = build_run_ahead_scenario(150, 150, []);
    for (_, programs) in &mut scenario.jobs[0].batches {
        (programs[0].stop_count, programs[0].read_only_hops) = (40, (1..=40).collect());
    }
    let counters = check_scenarios([scenario], &["stops_run_ahead"]);
    assert!(4 * counters["stops_run_ahead"] < counters["stops_committed"], "{counters:?}");
}

#[test]
fn saturated_home_runs_few_stops_ahead() {
    let [light_share, heavy_share] = [400, 5000].map(|program_count| {
        let mut scenario = Scenario { planned_count: 50_000, partition_count: 20_000, ..build_scenario(0, []) };
        (scenario.config.spans_hosts, scenario.config.relay_threshold) = (true, 3);
        let template = ProgramInput { stop_count: 4, padding: "0123456".repeat(700), ..Default::default() };
        let programs = build_programs(program_count, template).into_iter();
        let mut programs = programs.map(|program| ProgramInput { partition_count: 20_000, ..program });
        // The first programs show that predictions would help.
        let batches = [(get_time(3000), programs.by_ref().take(20).collect()), (get_time(4000), programs.collect())];
        scenario.jobs[0].batches = batches.into();
        let counters = check_scenarios([scenario], &["stops_committed"]);
        100 * counters["stops_run_ahead"] / counters["stops_committed"]
    });
    assert!(light_share > 2 * heavy_share, "{light_share}% and {heavy_share}% of the stops have run ahead");
}

/// Each offset and each hop depends on the tickets that other programs have taken.
#[test]
fn wrong_predictions_change_no_result_and_end_the_runs_ahead() {
    let counters = check_scenarios([build_run_ahead_scenario(0, 1, [])], &["stops_predicted"]);
    assert!(2 * counters["stops_run_ahead"] < counters["stops_committed"], "{counters:?}");
}

#[test]
fn predicted_parts_are_right_whichever_node_fails() {
    let kinds = [FaultKind::Crash, FaultKind::Pause, FaultKind::CutInbound];
    let faults = (1..=4).flat_map(|node| kinds.map(|kind| build_fault(300, Target::Node(NodeId(node)), kind, 700)));
    check_scenarios(faults.map(|fault| build_run_ahead_scenario(10, 20, [fault])), &["stops_predicted", "elected"]);
}
