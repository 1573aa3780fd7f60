//! Jobs beside long stops. Gas takes virtual time, so a stop that ran on the core's thread would cause elections.

use std::time::Duration;

use meshvm_sim::{JobPlan, ProgramInput, Report, Scenario, run_scenario};

use crate::{LAUNCH_TIME, build_programs, build_scenario, get_time};

/// Runs `heavy_count` programs whose stop loops `spin_count` times, and 200 ms later a small job on the same partitions.
fn run_jobs(seed: u64, heavy_count: u32, spin_count: u32, small_program: ProgramInput) -> Report {
    let base = build_scenario(0, []);
    let build_job = |name: &str, time, mut programs: Vec<ProgramInput>| {
        programs.iter_mut().for_each(|program| program.id.insert_str(0, name));
        JobPlan { name: name.into(), batches: vec![(time, programs)], ..base.jobs[0].clone() }
    };
    let heavy_program = ProgramInput { stop_count: 1, long_hop: 1, spin_count, ..Default::default() };
    let jobs = vec![
        build_job("heavy", LAUNCH_TIME, build_programs(heavy_count, heavy_program)),
        build_job("small", get_time(200), build_programs(20, small_program)),
    ];
    run_scenario(&Scenario { seed, jobs, ..base }, false).unwrap()
}

fn get_duration(report: &Report, job: &str) -> Duration {
    let times = report.result_times.iter().filter(|(id, _)| id.starts_with(job)).map(|(_, time)| *time);
    times.max().unwrap() - get_time(200)
}

#[test]
fn small_job_overtakes_long_stops_and_stops_just_within_a_slice_without_an_election() {
    let reader = ProgramInput { stop_count: 3, read_only_hops: vec![1, 2, 3], ..Default::default() };
    let election_count = run_jobs(1, 1, 1, reader.clone()).counters["elections_started"];
    for (heavy_count, spin_count, uses_workers) in [(8, 20_000_000, true), (2000, 100_000, false)] {
        let report = run_jobs(1, heavy_count, spin_count, reader.clone());
        assert_eq!(
            (report.counters["elections_started"], report.counters["tasks_started"] > 0),
            (election_count, uses_workers)
        );
        let [heavy, small] = ["heavy", "small"].map(|job| get_duration(&report, job));
        assert!(small < heavy / 5, "{small:?} beside {heavy:?}");
    }
}

#[test]
fn long_stops_and_short_writers_of_their_records_take_turns() {
    let writer = ProgramInput { stop_count: 300, ..Default::default() };
    let reports = [1, 2, 3, 4, 5, 6, 7, 8].map(|seed| run_jobs(seed, 16, 2_000_000, writer.clone()));
    for Report { counters, .. } in &reports {
        assert_eq!(counters["result Completed"], 36);
        assert!(counters["tasks_outdated"] <= 2 * 16);
    }
    // Whether a writer arrives during the repeat of an outdated stop depends on the seed.
    let has_deferral =
        |Report { counters, .. }: &&Report| counters["tasks_outdated"] > 0 && counters["writers_deferred"] > 0;
    assert!(reports.iter().filter(has_deferral).count() >= 2);
}

#[test]
fn small_jobs_do_not_wait_for_the_checkpoints_of_a_large_one() {
    std::thread::scope(|scope| {
        [1, 2, 3, 7, 9]
            .into_iter()
            .for_each(|seed| drop(scope.spawn(move || check_small_jobs_beside_checkpoints(seed, true))))
    });
}

#[test]
fn small_jobs_do_not_wait_for_the_checkpoints_of_a_large_run_with_a_rate() {
    check_small_jobs_beside_checkpoints(1, false);
}

fn check_small_jobs_beside_checkpoints(seed: u64, has_direct_launches: bool) {
    let mut scenario = Scenario { seed, ..build_scenario(0, []) };
    // The least `--memory-budget`.
    (scenario.config.memory_budget_bytes, scenario.checkpoint_duration_max) = (16 << 20, Duration::from_secs(2));
    let program = ProgramInput { stop_count: 1, read_only_hops: vec![1], ..Default::default() };
    let programs = build_programs(40_000, program.clone());
    let launches = Vec::from_iter((1..=20).map(|index| (format!("small{index}"), get_time(300 * index))));
    for (name, time) in &launches {
        let programs = vec![ProgramInput { id: name.clone(), partition_count: 4, ..program.clone() }];
        scenario.jobs.push(JobPlan {
            name: name.clone(),
            batches: vec![(*time, programs)],
            ..scenario.jobs[0].clone()
        });
    }
    let large_job = &mut scenario.jobs[0];
    if has_direct_launches {
        let batches = (0..).zip(programs.chunks(20)).map(|(index, batch)| (get_time(2 * index), batch.to_vec()));
        (large_job.batches, large_job.has_direct_launches) = (batches.collect(), true);
    } else {
        (large_job.batches, large_job.rate) = (vec![(LAUNCH_TIME, programs)], 10_000.try_into().ok());
    }
    scenario.heal_time = get_time(7000);
    let report = run_scenario(&scenario, false).unwrap();
    for (name, time) in launches {
        let duration = report.result_times[&name] - time;
        assert!(duration < Duration::from_millis(200), "{name} took {duration:?} with seed {seed}");
    }
    assert!(get_duration(&report, "i") > Duration::from_secs(8), "no checkpoint has delayed the large job");
}
