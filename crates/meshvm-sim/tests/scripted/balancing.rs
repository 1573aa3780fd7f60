//! A very hot partition, which stays on one node or alternates between two.

use std::collections::BTreeMap;

use meshvm_protocol::Placement;
use meshvm_sim::{ProgramInput, Scenario, run_scenario};

use crate::{build_scenario, get_time};

const DATA_SHARD_COUNT: u32 = 16;
/// Each node is the preferred leader of four data shards.
const SHED_SHARD_COUNT: u64 = 3;
const BATCH_INTERVAL_MS: usize = 50;
const HOT_STOP_RATE: u32 = 100;

/// Makes 400 stops per second for `duration_ms`, on `p0` and `p1` in turn for `period_ms` each. The run continues
/// until `end_ms`. Returns the number of leader changes after the first elections.
fn count_leader_changes(hot_stop_rate: u32, period_ms: u32, duration_ms: u32, end_ms: u32) -> u64 {
    let times = (0..duration_ms).step_by(BATCH_INTERVAL_MS).chain([end_ms]);
    let batches = times.map(|time_ms| {
        let program = ProgramInput {
            id: time_ms.to_string(),
            stop_count: 20,
            first_partition: time_ms / period_ms % 2,
            partition_count: 1,
            ..Default::default()
        };
        (get_time(time_ms), vec![program])
    });
    let mut scenario =
        Scenario { data_shard_count: DATA_SHARD_COUNT, heal_time: get_time(end_ms), ..build_scenario(0, []) };
    scenario.config.hot_stop_rate = hot_stop_rate;
    (scenario.jobs[0].batches, scenario.jobs[0].placement) = (batches.collect(), Placement::Move);
    let report =
        run_scenario(&scenario, false).unwrap_or_else(|violation| panic!("period {period_ms} ms: {violation}"));
    report.counters["leaderships_gained"] - u64::from(DATA_SHARD_COUNT + 1)
}

#[test]
fn a_hot_leader_sheds_its_other_shards_within_a_second_and_takes_them_back_later() {
    assert_eq!(count_leader_changes(HOT_STOP_RATE, u32::MAX, 1000, 1000), SHED_SHARD_COUNT);
    assert_eq!(count_leader_changes(HOT_STOP_RATE, u32::MAX, 1000, 15_000), 2 * SHED_SHARD_COUNT);
}

#[test]
fn a_shard_below_the_hot_stop_rate_moves_no_leader() {
    assert_eq!(count_leader_changes(1000, u32::MAX, 2000, 2000), 0);
}

#[test]
fn leaders_move_once_however_often_the_load_flips() {
    let periods_ms = [100, 400, 1500, 6000];
    let counts: BTreeMap<_, _> =
        periods_ms.map(|period_ms| (period_ms, count_leader_changes(HOT_STOP_RATE, period_ms, 25_000, 25_000))).into();
    assert_eq!(counts, periods_ms.map(|period_ms| (period_ms, 2 * SHED_SHARD_COUNT)).into());
}
