//! Followers wait for a checkpoint most of the time, and their leaders retain only a few bytes of log.

use std::time::Duration;

use meshvm_core::Config;
use meshvm_protocol::NodeId;
use meshvm_sim::{Fault, FaultKind, NetworkConditions, Operation, ProgramInput, Scenario, Target};

use crate::{build_fault, build_programs, build_scenario, check_scenarios, get_time};

const SEED_COUNT: u64 = 4;

fn build_slow_checkpoints(seed: u64, data_shard_count: u32, faults: Vec<Fault>) -> Scenario {
    let mut scenario = build_scenario(0, faults);
    let template = ProgramInput { stop_count: 6, padding: "x".repeat(2000), ..Default::default() };
    scenario.jobs[0].batches[0].1 = build_programs(60, template);
    Scenario {
        seed,
        node_count: 3,
        data_shard_count,
        config: Config {
            memory_budget_bytes: 6000,
            retained_log_bytes: 10,
            snapshot_chunk_bytes: 900,
            snapshot_bytes_per_second: 200_000.try_into().unwrap(),
            ..Config::default()
        },
        network: NetworkConditions { latency_max: Duration::from_millis(18), ..NetworkConditions::RELIABLE },
        checkpoint_duration_max: Duration::from_millis(480),
        ..scenario
    }
}

#[test]
fn live_followers_that_wait_for_checkpoints_copy_no_snapshot() {
    let scenarios = (0..SEED_COUNT).map(|seed| build_slow_checkpoints(seed, 6, Vec::new()));
    assert_eq!(check_scenarios(scenarios, &["checkpoints_written"]).get("snapshot_chunk"), None);
}

#[test]
fn nodes_that_return_or_join_during_slow_checkpoints_copy_each_shard_at_most_once() {
    const JOIN_TIMES_MS: [u32; 3] = [3800, 5700, 6100];
    for seed in 0..SEED_COUNT {
        let crash = build_fault(4400, Target::Node(NodeId(2)), FaultKind::Crash, 4500);
        let operations = JOIN_TIMES_MS.map(|time_ms| (get_time(time_ms), Operation::Join)).to_vec();
        let scenario = Scenario { operations, ..build_slow_checkpoints(seed, 1, vec![crash]) };
        let snapshot_count = check_scenarios([scenario], &["snapshots_installed"])["snapshots_installed"];
        // The cluster has one data shard and the metadata shard.
        assert!(snapshot_count <= 2 * (1 + JOIN_TIMES_MS.len() as u64), "{snapshot_count} snapshots with seed {seed}");
    }
}
