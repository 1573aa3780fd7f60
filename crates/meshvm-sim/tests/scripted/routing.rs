//! Messages that go through relays.

use meshvm_protocol::NodeId;
use meshvm_sim::{Fault, FaultKind, Scenario, Target};

use crate::{build_fault, build_scenario, check_scenarios, get_time};

const PROGRAM_COUNT: u32 = 100;

fn build_large_scenario(node_count: u32, faults: impl IntoIterator<Item = Fault>) -> Scenario {
    let (mut scenario, partition_count) = (build_scenario(PROGRAM_COUNT, faults), 50);
    scenario.jobs[0].batches[0].1.iter_mut().for_each(|program| program.partition_count = partition_count);
    scenario.config.spans_hosts = node_count > 100;
    Scenario { node_count, data_shard_count: node_count, partition_count, ..scenario }
}

#[test]
fn hops_take_a_detour_while_the_link_between_two_leaders_stays_cut() {
    for relay_threshold in [3, usize::MAX] {
        let mut scenario = build_large_scenario(12, []);
        scenario.config.relay_threshold = relay_threshold;
        scenario.outage = Some((NodeId(2), FaultKind::CutLinkTo(NodeId(6))));
        scenario.jobs[0].batches[0].0 = get_time(3000);
        let counters = check_scenarios([scenario], &["outage CutLinkTo(NodeId(6))", "messages_relayed"]);
        assert_eq!(counters["result Completed"], u64::from(PROGRAM_COUNT));
    }
}

#[test]
fn programs_cross_a_grid_of_150_nodes_while_relays_fail() {
    let kinds = [FaultKind::Crash, FaultKind::Pause, FaultKind::CutInbound, FaultKind::CutSomeLinks];
    let faults = (1..)
        .zip(kinds)
        .map(|(index, kind)| build_fault(0, Target::TransferRecipient { skipped_count: 700 * index }, kind, 1500));
    let counters = check_scenarios([build_large_scenario(150, faults)], &["fault CutSomeLinks", "tokens_probed"]);
    assert!(counters["messages_relayed"] > counters["stops_committed"], "{counters:?}");
    assert_eq!(counters["result Completed"], u64::from(PROGRAM_COUNT));
}

#[test]
fn clients_reach_a_grid_of_150_nodes_through_gateways_while_nodes_fail() {
    let faults = (1..).zip([FaultKind::Crash, FaultKind::Pause, FaultKind::CutInbound]);
    let faults = faults
        .map(|(index, kind)| build_fault(0, Target::TransferRecipient { skipped_count: 100 * index }, kind, 1500));
    let scenario = Scenario { uses_gateways: true, ..build_large_scenario(150, faults) };
    let counters = check_scenarios([scenario], &["requests_forwarded", "forwarded_requests_expired"]);
    assert_eq!(counters["result Completed"], u64::from(PROGRAM_COUNT));
}

#[test]
fn only_scheduled_leaders_defer_their_syncs_and_crashes_then_lose_no_stop() {
    for spans_hosts in [true, false] {
        let faults = (1..=4).map(|index| {
            build_fault(0, Target::TransferRecipient { skipped_count: 400 * index }, FaultKind::Crash, 300)
        });
        let mut scenario = build_large_scenario(9, faults);
        (scenario.config.spans_hosts, scenario.config.relay_threshold) = (spans_hosts, 3);
        let counters = check_scenarios([scenario], &["fault Crash"]);
        assert_eq!(counters["syncs deferred"] > 0, spans_hosts, "{counters:?}");
        assert_eq!(counters["result Completed"], u64::from(PROGRAM_COUNT));
    }
}

/// Node 5 is alone in the second row, so node 1 is its only neighbour.
#[test]
fn a_node_whose_only_relay_is_dead_connects_directly() {
    let mut scenario = build_large_scenario(5, []);
    scenario.config.relay_threshold = 3;
    scenario.outage = Some((NodeId(1), FaultKind::Crash));
    scenario.jobs[0].batches[0].0 = get_time(3000);
    assert_eq!(check_scenarios([scenario], &["outage Crash"])["result Completed"], u64::from(PROGRAM_COUNT));
}

/// Nodes 3 and 7 are the only ones in their column.
#[test]
fn hops_leave_a_grid_line_of_two_nodes_whose_link_stays_cut() {
    let mut scenario = build_large_scenario(7, []);
    scenario.config.relay_threshold = 2;
    scenario.outage = Some((NodeId(3), FaultKind::CutLinkTo(NodeId(7))));
    scenario.jobs[0].batches[0].0 = get_time(3000);
    assert_eq!(check_scenarios([scenario], &["messages_relayed"])["result Completed"], u64::from(PROGRAM_COUNT));
}

#[test]
fn a_lasting_cut_between_two_replicas_marks_no_node_dead() {
    let mut scenario = build_large_scenario(5, []);
    scenario.config.rebuild_timeout = std::time::Duration::from_secs(4);
    scenario.outage = Some((NodeId(2), FaultKind::CutLinkTo(NodeId(1))));
    scenario.jobs[0].batches[0].0 = get_time(20_000);
    assert_eq!(check_scenarios([scenario], &["outage CutLinkTo(NodeId(1))"])["maps_proposed"], 0);
}
