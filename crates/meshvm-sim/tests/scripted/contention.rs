//! Nothing starves at a record that atomic programs lock without a break. The times are virtual.

use std::time::Duration;

use meshvm_serializability::Workload;
use meshvm_sim::{JobPlan, ProgramInput, ProgramKind, Scenario, run_scenario};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::{LAUNCH_TIME, build_scenario, get_time};

const ATOMIC_PROGRAM_COUNT: usize = 1000;
const PLAIN_PROGRAM_COUNT: usize = 200;

#[test]
fn plain_programs_and_imports_take_turns_with_atomic_programs() {
    let program_count = ATOMIC_PROGRAM_COUNT + PLAIN_PROGRAM_COUNT;
    let workload = Workload { partition_prefix: "t".into(), partition_count: 1, account_count: 1, program_count };
    let (mut rng, base) = (SmallRng::seed_from_u64(1), build_scenario(0, []));
    let mut build_job = |name: &str, is_atomic, time, indexes: std::ops::Range<usize>| {
        let build_program = |index| {
            let transaction = Some(workload.draw_input(index, is_atomic, &mut rng));
            ProgramInput { id: format!("{name}{index}"), transaction, ..ProgramInput::default() }
        };
        let (kind, batches) =
            (ProgramKind::Transaction { is_atomic }, vec![(time, indexes.map(build_program).collect())]);
        JobPlan { name: name.into(), kind, batches, ..base.jobs[0].clone() }
    };
    let plain_launch_time = get_time(1000);
    let jobs = vec![
        build_job("atomic", true, LAUNCH_TIME, 0..ATOMIC_PROGRAM_COUNT),
        build_job("plain", false, plain_launch_time, ATOMIC_PROGRAM_COUNT..program_count),
    ];
    let scenario = Scenario { jobs, transactions: workload, data_shard_count: 64, heal_time: get_time(4000), ..base };
    let report = run_scenario(&scenario, false).unwrap();

    let get_end_time =
        |name| *report.result_times.iter().filter(|(id, _)| id.starts_with(name)).map(|(_, time)| time).max().unwrap();
    let (atomic_duration, plain_duration) =
        (get_end_time("atomic") - LAUNCH_TIME, get_end_time("plain") - plain_launch_time);
    let durations = format!("{atomic_duration:?}, {plain_duration:?}, {:?}", report.import_duration_max);

    assert!(report.counters["imports_blocked"] > 0 && atomic_duration > Duration::from_secs(4), "{durations}");
    assert!(plain_duration < atomic_duration / 5, "{durations}");
    assert!(report.import_duration_max < atomic_duration / 2, "{durations}");
}
