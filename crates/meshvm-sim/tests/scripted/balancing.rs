//! Leaders follow a lasting load, and ignore an even or a shifting one. A shard is hot after 1.2 s, and cold after 12 s.

use std::time::Duration;

use meshvm_protocol::Placement;
use meshvm_sim::{ProgramInput, Scenario};

use crate::{build_scenario, check_scenarios, get_time};

const LOAD_DURATION_MS: u32 = 9600;
const PARTITION_COUNT: u32 = 200;

/// `get_partitions` returns the first partition and the partition count of the program that starts at a time.
/// Returns the number of maps with new weights, and the number of all maps.
fn count_map_changes(get_partitions: impl Fn(u32) -> (u32, u32)) -> (u64, u64) {
    count_map_changes_with_shards(16, 0, get_partitions)
}

/// The cluster is idle for `idle_duration_ms` after the load.
fn count_map_changes_with_shards(
    data_shard_count: u32,
    idle_duration_ms: u32,
    get_partitions: impl Fn(u32) -> (u32, u32),
) -> (u64, u64) {
    let mut scenario = Scenario { data_shard_count, partition_count: PARTITION_COUNT, ..build_scenario(0, []) };
    scenario.config.balancing.sample_interval = Duration::from_millis(100);
    scenario.config.balancing.hot_stop_count_min = 16;
    scenario.heal_time = get_time(LOAD_DURATION_MS + idle_duration_ms);
    scenario.jobs[0].placement = Placement::Move;
    let build_batch = |time_ms| {
        let (first_partition, partition_count) = get_partitions(time_ms);
        let id = format!("i{time_ms}");
        let program =
            ProgramInput { id, seed: time_ms, stop_count: 8, first_partition, partition_count, ..Default::default() };
        (get_time(time_ms), vec![program])
    };
    scenario.jobs[0].batches = (0..LOAD_DURATION_MS).step_by(20).map(build_batch).collect();
    let counters = check_scenarios([scenario], &[]);
    (counters["weight_changes"], counters["maps_proposed"])
}

#[test]
fn even_load_moves_no_leader() {
    assert_eq!(count_map_changes(|_| (0, PARTITION_COUNT)), (0, 0));
}

#[test]
fn only_shard_of_a_node_is_not_hot() {
    assert_eq!(count_map_changes_with_shards(1, 0, |_| (0, PARTITION_COUNT)), (0, 0));
}

#[test]
fn hot_set_that_moves_quickly_moves_no_leader() {
    for period_ms in [200, 900] {
        assert_eq!(count_map_changes(|time_ms| (time_ms / period_ms % 2, 1)), (0, 0), "a period of {period_ms} ms");
    }
}

/// In six phases, each of the two weights rises and may double once more. It falls only after the load has ended.
#[test]
fn hot_set_that_alternates_slowly_lowers_no_weight_before_its_end() {
    let [during_load, total] =
        [0, 16_000].map(|idle_ms| count_map_changes_with_shards(16, idle_ms, |time_ms| (time_ms / 1600 % 2, 1)));
    assert!((2..=4).contains(&during_load.0) && during_load.1 == during_load.0, "{during_load:?}");
    assert_eq!(total, (during_load.0 + 2, during_load.1 + 2));
}
