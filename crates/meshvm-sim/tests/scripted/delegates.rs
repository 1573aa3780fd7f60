//! One hot partition on a grid of 120 nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_sim::{Fault, FaultKind, ProgramInput, Scenario, Target};

use crate::{build_fault, build_programs, build_scenario, check_scenarios, get_time};

const NODE_COUNT: u32 = 120;
const PROGRAM_COUNT: u32 = 600;
const STOP_COUNT: u32 = 3;
const BATCH_SIZE: usize = 10;
const BATCH_INTERVAL_MS: u32 = 25;

/// Programs from all homes make 1,200 stops per second on `p0`.
fn build_hot_scenario(faults: impl IntoIterator<Item = Fault>) -> Scenario {
    let mut scenario = build_scenario(0, faults);
    let mut programs = build_programs(
        PROGRAM_COUNT,
        ProgramInput { stop_count: STOP_COUNT, prints_reads: true, ..Default::default() },
    );
    programs.iter_mut().for_each(|program| program.partition_count = 1);
    let batches = (0..).zip(programs.chunks(BATCH_SIZE));
    scenario.jobs[0].batches =
        batches.map(|(index, batch)| (get_time(BATCH_INTERVAL_MS * index), batch.to_vec())).collect();
    (scenario.config.spans_hosts, scenario.config.relay_threshold, scenario.config.delegate_core_share) =
        (true, 100, 0.01);
    Scenario { node_count: NODE_COUNT, data_shard_count: NODE_COUNT, partition_count: 1, ..scenario }
}

fn iter_programs(scenario: &mut Scenario) -> impl Iterator<Item = &mut ProgramInput> {
    scenario.jobs[0].batches.iter_mut().flat_map(|(_, programs)| programs)
}

/// Only one program in 150 writes.
fn make_read_mostly(mut scenario: Scenario) -> Scenario {
    let readers = iter_programs(&mut scenario).filter(|program| program.seed % 150 != 100);
    readers.for_each(|program| program.read_only_hops = (1..=STOP_COUNT).collect());
    scenario
}

fn check_completion(scenario: Scenario, expected_counters: &[&str]) -> BTreeMap<String, u64> {
    let counters = check_scenarios([scenario], expected_counters);
    assert_eq!(counters["result Completed"], u64::from(PROGRAM_COUNT));
    counters
}

/// Requires that delegates have run the stops after the first 150 ms, and that no state was sent twice.
fn check_offload(counters: &BTreeMap<String, u64>) {
    let stop_count = u64::from(PROGRAM_COUNT * STOP_COUNT);
    assert!(counters["fetched_stops_committed"] > stop_count * 9 / 10, "{counters:?}");
    let transfer_count = stop_count + u64::from(PROGRAM_COUNT);
    assert!(counters["states_sent"] <= transfer_count + counters["fetches_abandoned"], "{counters:?}");
    assert_eq!((counters["states_requested"], counters["states_rebuilt"]), (0, 0), "{counters:?}");
}

#[test]
fn relays_run_the_stops_of_a_hot_partition_in_batches() {
    let counters = check_completion(build_hot_scenario([]), &["messages_relayed"]);
    check_offload(&counters);
    assert!(counters["fetched_stops_committed"] > 2 * counters["grants_issued"], "{counters:?}");
    assert_eq!(counters["fetches_abandoned"], 0, "{counters:?}");
    // Only the simulator's imports outdate a batch.
    assert!(50 * counters["delegated_stops_rejected"] < counters["fetched_stops_committed"], "{counters:?}");
}

#[test]
fn large_hot_partition_is_granted_by_keys_and_ranges() {
    let mut scenario = build_hot_scenario([]);
    // A whole copy may have 4 KB, and the trail grows to 50 KB.
    scenario.config.memory_budget_bytes = 2 << 20;
    let counters = check_completion(scenario, &["trial_runs"]);
    check_offload(&counters);
    assert!(counters["copy_bytes_sent"] < 1000 * counters["grants_issued"], "{counters:?}");
}

#[test]
fn delegates_within_one_host_read_shared_inputs_instead_of_requesting_them() {
    let mut scenario = Scenario { node_count: 8, data_shard_count: 8, shares_inputs: true, ..build_hot_scenario([]) };
    (scenario.config.spans_hosts, scenario.config.delegates_writes_within_host) = (false, true);
    iter_programs(&mut scenario).for_each(|program| program.padding = "0123456".repeat(3000));
    let counters = check_completion(scenario, &["trial_runs"]);
    assert!(counters["fetched_stops_committed"] > u64::from(PROGRAM_COUNT * STOP_COUNT) / 2, "{counters:?}");
    assert!(2 * counters["input_parts_requested"] < counters["fetched_stops_committed"], "{counters:?}");
}

#[test]
fn read_mostly_partition_is_cached_where_the_states_are() {
    let counters = check_completion(make_read_mostly(build_hot_scenario([])), &[]);
    assert!(counters["cached_stops_proposed"] > u64::from(PROGRAM_COUNT * STOP_COUNT) * 9 / 10, "{counters:?}");
    // Four programs write.
    assert!((4..=4 * u64::from(STOP_COUNT)).contains(&counters["cached_hops_forwarded"]), "{counters:?}");
    assert_eq!((counters["states_requested"], counters["states_rebuilt"]), (0, 0), "{counters:?}");
}

#[test]
fn relays_merge_the_requests_of_caches() {
    let mut scenario = build_hot_scenario([]);
    for program in iter_programs(&mut scenario) {
        (program.stop_count, program.read_only_hops) = (30, (1..=30).collect());
    }
    scenario.step_duration_max = Duration::from_millis(8);
    let counters = check_completion(scenario, &[]);
    assert!(counters["cache_refreshes_answered"] < counters["cached_stops_proposed"] * 3 / 4, "{counters:?}");
}

#[test]
fn large_read_mostly_partition_is_cached_by_keys() {
    let mut scenario = make_read_mostly(build_hot_scenario([]));
    // A whole copy may have 4 KB, and the first programs write a trail of 6 KB.
    scenario.config.memory_budget_bytes = 2 << 20;
    iter_programs(&mut scenario).take(70).for_each(|program| program.read_only_hops.clear());
    let counters = check_completion(scenario, &[]);
    assert!(counters["cached_stops_proposed"] > u64::from(PROGRAM_COUNT * STOP_COUNT) / 3, "{counters:?}");
    assert!(counters["copy_bytes_sent"] < 2000 * u64::from(NODE_COUNT), "{counters:?}");
}

#[test]
fn lost_confirmations_are_repeated_instead_of_rebuilt() {
    let mut scenario = build_hot_scenario([]);
    (scenario.node_count, scenario.data_shard_count, scenario.heal_time) = (8, 8, get_time(2000));
    let fault = |index: u32| build_fault(200 * index, Target::SenderOf { kind: "batch" }, FaultKind::CutInbound, 20);
    scenario.faults = (1..=5).map(fault).collect();
    let counters = check_completion(scenario, &["batches_repeated"]);
    assert_eq!(counters["states_rebuilt"], 0, "{counters:?}");
}

/// `message_kinds` are those of a delegate or a cache, and of the leader.
fn check_faults(transform: fn(Scenario) -> Scenario, message_kinds: [&'static str; 2], expected_counters: &[&str]) {
    let [delegate, leader] = message_kinds.map(|kind| Target::SenderOf { kind });
    let kinds = [FaultKind::Crash, FaultKind::Pause, FaultKind::CutInbound, FaultKind::CutOutbound];
    let scenarios = kinds.map(|kind| {
        let faults = [(200, delegate), (500, leader), (1200, delegate)];
        transform(build_hot_scenario(faults.map(|(time_ms, target)| build_fault(time_ms, target, kind, 600))))
    });
    let counters = check_scenarios(scenarios, expected_counters);
    assert_eq!(counters["result Completed"], 4 * u64::from(PROGRAM_COUNT));
    assert!(counters["hot_partitions_detected"] >= 8, "the next leaders did not delegate: {counters:?}");
}

#[test]
fn hot_partition_survives_faults_of_its_leader_and_its_delegates() {
    check_faults(
        |scenario| scenario,
        ["batch", "committed"],
        &["grants_expired", "batches_repeated", "states_rebuilt", "renewal"],
    );
}

#[test]
fn cached_partition_survives_faults_of_its_leader_and_its_delegates() {
    check_faults(
        make_read_mostly,
        ["refresh_request", "assignment"],
        &["cached_stops_proposed", "cached_hops_forwarded", "states_rebuilt"],
    );
}

#[test]
fn one_host_grants_only_small_partitions_and_only_with_a_core_per_node() {
    let count_delegated_stops = |has_own_core, memory_budget_bytes| {
        let mut scenario = build_hot_scenario([]);
        let config = &mut scenario.config;
        (config.spans_hosts, config.delegates_writes_within_host, config.relay_threshold) = (false, false, 128);
        (config.has_own_core, config.memory_budget_bytes) = (has_own_core, memory_budget_bytes);
        check_completion(scenario, &["hot_partitions_detected"])["fetched_stops_committed"]
    };
    assert!(count_delegated_stops(true, 512 << 20) > u64::from(PROGRAM_COUNT * STOP_COUNT) * 3 / 4);
    assert_eq!(count_delegated_stops(false, 512 << 20), 0);
    // A whole copy may have 512 bytes.
    assert_eq!(count_delegated_stops(true, 256 << 10), 0);
}
