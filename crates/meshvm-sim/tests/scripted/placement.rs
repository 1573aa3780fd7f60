//! Programs with large states, while contention alternates between two nodes.

use std::thread;
use std::time::Duration;

use meshvm_protocol::Placement;
use meshvm_sim::{JobPlan, ProgramInput, Scenario, run_scenario};

use crate::{LAUNCH_TIME, build_programs, build_scenario, get_time};

const STATE_BYTES: usize = 512 << 10;
/// The traffic of one run in which no large state moves: replication, fetches, inputs and the small programs.
const OTHER_BYTES_MAX: u64 = 6 << 20;
/// Longer than the large programs take.
const CONTENTION_DURATION_MS: u32 = 2000;
const BATCH_INTERVAL_MS: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq)]
enum InputMode {
    /// The input stays at the home until a stop needs too many parts.
    Default,
    /// The state carries its input from the first hop on.
    Carried,
}

/// Sums over the seeds.
#[derive(Debug, Default)]
struct Measurement {
    peer_message_bytes: u64,
    /// From the launch to the last result of a large program.
    duration: Duration,
    /// Of the large programs.
    hop_count: u64,
    fetched_stop_count: u64,
    abandoned_fetch_count: u64,
    input_part_count: u64,
}

/// Small programs write to one partition, `p0` and `p1` in turn for `period_ms` each. Their leaders are nodes 3 and 1.
fn build_contention(period_ms: u32, template: &JobPlan) -> JobPlan {
    let batches = (0..CONTENTION_DURATION_MS).step_by(BATCH_INTERVAL_MS).map(|time_ms| {
        let programs = (0..4).map(|index| ProgramInput {
            id: format!("contention/{time_ms}/{index}"),
            stop_count: 5,
            first_partition: time_ms / period_ms % 2,
            partition_count: 1,
            ..Default::default()
        });
        (get_time(time_ms), programs.collect())
    });
    JobPlan { name: "contention".into(), placement: Placement::Move, batches: batches.collect(), ..template.clone() }
}

/// Also checks what must hold for every placement and period.
fn measure_placement(mode: InputMode, seed_count: u64, placement: Placement, period_ms: u32) -> Measurement {
    let template = ProgramInput { stop_count: 200, padding: "x".repeat(STATE_BYTES), ..Default::default() };
    let programs = build_programs(2, template);
    let mut total = Measurement::default();
    for seed in 0..seed_count {
        let mut scenario = Scenario { seed, ..build_scenario(0, []) };
        if mode == InputMode::Carried {
            scenario.config.input_request_cost_bytes = 1 << 30;
        }
        scenario.jobs[0].batches[0].1 = programs.clone();
        scenario.jobs[0].placement = placement;
        scenario.jobs.push(build_contention(period_ms, &scenario.jobs[0]));
        let case = format!("{mode:?}, {placement:?}, period {period_ms} ms, seed {seed}");
        let report = run_scenario(&scenario, false).unwrap_or_else(|violation| panic!("{case}: {violation}"));
        let counters = &report.counters;

        // Each hop and each result needs one state message or one fetched stop, so no hop can have had two.
        let inputs = scenario.jobs.iter().flat_map(|job| &job.batches).flat_map(|(_, programs)| programs);
        let transfer_count: u64 = inputs.map(|program| u64::from(program.stop_count) + 1).sum();
        assert_eq!(counters["states_sent"] + counters["fetched_stops_committed"], transfer_count, "{case}");
        // A program that has taken its whole input keeps it.
        assert!(counters["inputs_requested"] <= programs.len() as u64, "{case}");
        // Each data shard and the metadata shard elected one leader, at the start.
        assert_eq!(counters["leaderships_gained"], u64::from(scenario.data_shard_count) + 1, "{case}");

        let end_time = programs.iter().map(|program| report.result_times[&program.id]).max().unwrap();
        assert!(end_time < get_time(CONTENTION_DURATION_MS), "{case}: the contention ended before {end_time:?}");
        total.duration += end_time - LAUNCH_TIME;
        total.peer_message_bytes += report.peer_message_bytes;
        total.hop_count += programs.iter().map(|program| u64::from(program.stop_count)).sum::<u64>();
        total.fetched_stop_count += counters["fetched_stops_committed"];
        total.input_part_count += counters["input_parts_requested"];
        total.abandoned_fetch_count += counters["fetches_abandoned"];
    }
    println!("{mode:?}, {placement:?}, period {period_ms} ms: {total:?}");
    total
}

fn check_alternating_contention(mode: InputMode, seed_count: u64) {
    let start = |placement, period_ms| thread::spawn(move || measure_placement(mode, seed_count, placement, period_ms));
    let measurements = [20, 80, 320].map(|period_ms| (period_ms, start(Placement::Auto, period_ms)));
    let references = [Placement::Auto, Placement::Move].map(|placement| start(placement, CONTENTION_DURATION_MS));
    let [steady, always_moving] = references.map(|thread| thread.join().unwrap());
    for (period_ms, thread) in measurements {
        let alternating = thread.join().unwrap();
        let case = format!("period {period_ms} ms: {alternating:?}, steady: {steady:?}, moving: {always_moving:?}");
        assert!(alternating.fetched_stop_count > 0, "{case}");
        assert_eq!(alternating.input_part_count > 0, mode == InputMode::Default, "{case}");
        assert!(alternating.peer_message_bytes < steady.peer_message_bytes * 3 / 2, "{case}");
        // A fetch waits for its grant, so contention moves no large state.
        assert_eq!(alternating.abandoned_fetch_count, 0, "{case}");
        assert!(alternating.peer_message_bytes < seed_count * OTHER_BYTES_MAX, "{case}");
        assert!(alternating.duration < steady.duration * 5 / 4, "{case}");
        // A planner that stopped fetching after a conflict would be equally expensive at every period.
        assert!(alternating.peer_message_bytes < always_moving.peer_message_bytes / 2, "{case}");
    }
}

#[test]
fn alternating_contention_costs_about_as_much_as_steady_contention() {
    check_alternating_contention(InputMode::Default, 8);
}

#[test]
fn alternating_contention_costs_about_as_much_as_steady_contention_with_carried_inputs() {
    for seed_count in [3, 30] {
        check_alternating_contention(InputMode::Carried, seed_count);
    }
}
