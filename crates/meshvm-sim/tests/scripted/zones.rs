//! Whole failure domains that stop, or lose their links to each other, in virtual time.

use std::time::Duration;

use meshvm_protocol::NodeId;
use meshvm_sim::{Fault, FaultKind, ProgramInput, Scenario, Target, run_scenario};

use crate::{build_fault, build_programs, build_scenario, get_time};

/// Three zones of hosts, and one job whose programs have `stop_count` stops each.
fn build_zoned_scenario(node_count: u32, program_count: u32, stop_count: u32, faults: &[Fault]) -> Scenario {
    let (mut scenario, partition_count) = (build_scenario(0, faults.to_vec()), 8 * node_count);
    let mut programs = build_programs(program_count, ProgramInput { stop_count, ..Default::default() });
    programs.iter_mut().for_each(|program| program.partition_count = partition_count);
    scenario.jobs[0].batches[0].1 = programs;
    scenario.config.spans_hosts = true;
    Scenario { node_count, zone_count: 3, data_shard_count: 2 * node_count, partition_count, ..scenario }
}

/// Returns the time from the launch to the last result.
fn measure_job(scenario: &Scenario) -> Duration {
    let report = run_scenario(scenario, false).unwrap_or_else(|violation| panic!("{violation}"));
    let duration = *report.result_times.values().max().unwrap() - scenario.jobs[0].batches[0].0;
    println!("{duration:?} with {:?}, {} probes", scenario.faults.first(), report.counters["tokens_probed"]);
    duration
}

fn build_zone_fault(time_ms: u32, kind: FaultKind) -> Fault {
    build_fault(time_ms, Target::DomainOf(NodeId(1)), kind, 12_000)
}

#[test]
fn silent_zone_delays_a_job_on_a_grid_by_little_more_than_the_elections() {
    let build = |faults: &[Fault]| Scenario { uses_gateways: true, ..build_zoned_scenario(48, 300, 30, faults) };
    let baseline = measure_job(&build(&[]));
    let duration = measure_job(&build(&[build_zone_fault(300, FaultKind::Pause)]));
    let mut next_job = build(&[build_zone_fault(0, FaultKind::Pause)]);
    next_job.jobs[0].batches[0].0 = get_time(3000);
    let next_duration = measure_job(&next_job);
    assert!(duration < baseline + Duration::from_millis(600), "{duration:?} against {baseline:?}");
    assert!(next_duration < baseline.mul_f64(1.6), "{next_duration:?} against {baseline:?}");
}

#[test]
fn hops_between_two_zones_pass_the_third_while_their_link_is_cut() {
    for node_count in [9, 18] {
        let baseline = measure_job(&build_zoned_scenario(node_count, 300, 30, &[]));
        let fault = build_zone_fault(100, FaultKind::CutDomainOf(NodeId(2)));
        let duration = measure_job(&build_zoned_scenario(node_count, 300, 30, &[fault]));
        assert!(duration < baseline + Duration::from_secs(1), "{duration:?} against {baseline:?}");
    }
}

#[test]
fn slow_node_stops_delaying_jobs_as_a_leader_and_as_a_relay() {
    let build = |faults: &[Fault]| {
        let mut scenario = build_zoned_scenario(18, 60, 30, faults);
        // The first job runs long enough for a verdict, and the second is measured.
        let mut first_job = scenario.jobs[0].clone();
        first_job.name = "first".into();
        first_job.batches[0].1.truncate(20);
        for program in &mut first_job.batches[0].1 {
            (program.id, program.stop_count) = (format!("first-{}", program.id), 150);
        }
        scenario.jobs[0].batches[0].0 = get_time(15_000);
        scenario.jobs.push(first_job);
        scenario
    };
    let baseline = measure_job(&build(&[]));
    for kind in [FaultKind::ThrottleCpu(Duration::from_millis(100)), FaultKind::SlowDisk(Duration::from_millis(200))] {
        let duration = measure_job(&build(&[build_fault(0, Target::Node(NodeId(4)), kind, 20_000)]));
        assert!(duration < baseline.div_f64(0.7), "{duration:?} against {baseline:?}");
    }
}
