//! Changes of a job's schedule.

use meshvm_protocol::{JobNumber, JobRequest, JobSchedule, Priority};

use super::programs::{DATA_SHARD, HOME};
use super::*;

/// Each stop takes about 100,000 gas.
const WALK: &str = "for _ in range(20):\n    hop(data)\n    for _ in range(20_000): pass";

impl Cluster {
    pub(super) fn schedule_job(&mut self, job: u64, schedule: JobSchedule) {
        for shard in [DATA_SHARD, HOME] {
            self.call_shard(shard, ShardRequest::Jobs(JobRequest::ScheduleJob { job: JobNumber(job), schedule }));
        }
    }

    fn count_results(&mut self, job: u64) -> u64 {
        match self.call_shard(HOME, ShardRequest::Jobs(JobRequest::GetJobProgress { job: JobNumber(job) })) {
            Response::Jobs(meshvm_protocol::JobResponse::JobProgress(progress)) => progress.finished_count(),
            response => panic!("GetJobProgress returned {response:?}"),
        }
    }

    fn measure_job(&mut self, job: u64) -> Duration {
        let start_time = self.now;
        self.launch_job(job, 50, "", WALK);
        while self.count_results(job) < 50 {}
        self.now - start_time
    }
}

#[test]
fn high_priority_job_is_hardly_slower_beside_four_others_which_continue() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let duration_alone = cluster.measure_job(1);
    cluster.schedule_job(6, JobSchedule { version: 2, priority: Priority::High, ..Default::default() });
    // A late request has no effect.
    cluster.schedule_job(6, JobSchedule { version: 1, priority: Priority::Low, ..Default::default() });
    (2..6).for_each(|job| cluster.launch_job(job, 2000, "", &WALK.replace("range(20)", "range(1)")));
    let earlier_counts = [2, 3, 4, 5].map(|job| cluster.count_results(job));
    let duration = cluster.measure_job(6);
    assert!(duration < duration_alone * 3 / 2, "{duration:?} instead of {duration_alone:?}");
    for (job, earlier_count) in (2..6).zip(earlier_counts) {
        let count = cluster.count_results(job);
        assert!((earlier_count + 10..2000).contains(&count), "job {job} went from {earlier_count} to {count} results");
    }
}

#[test]
fn few_programs_of_a_higher_priority_hardly_slow_a_job() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let duration_alone = cluster.measure_job(1);
    for job in 2..18 {
        cluster.schedule_job(job, JobSchedule { version: 1, priority: Priority::High, ..Default::default() });
        cluster.launch_job(job, 3, "", "for _ in range(2000): hop(data)");
    }
    let duration = cluster.measure_job(1000);
    assert!(duration < duration_alone * 3 / 2, "{duration:?} instead of {duration_alone:?}");
}

pub(super) fn build_pause(version: u64, is_paused: bool) -> JobSchedule {
    JobSchedule { version, is_paused, ..Default::default() }
}

#[test]
fn paused_job_sends_and_runs_nothing_also_after_a_restart() {
    let mut cluster = Cluster::initialize(2, Config::default());
    cluster.launch_job(1, 50, "", WALK);
    cluster.run_for(Duration::from_millis(300), |_, _, _| true);
    cluster.schedule_job(1, build_pause(1, true));
    cluster.run_for(Duration::from_millis(300), |_, _, _| true);
    let count_work =
        |cluster: &Cluster| ["stops_committed", "tokens_probed", "inline_gas"].map(|name| cluster.sum_counter(name));
    let earlier_counts = count_work(&cluster);
    cluster.run_for(Duration::from_secs(3), |_, _, _| true);
    assert_eq!(count_work(&cluster), earlier_counts);

    for id in ALL_NODES {
        cluster.start_node(id);
        cluster.run_for(Duration::from_secs(3), |_, _, _| true);
    }
    assert_eq!((count_work(&cluster), cluster.count_results(1)), ([0; 3], 0));
    cluster.schedule_job(1, build_pause(2, false));
    cluster.run_until_result_count(50);
    assert_eq!(earlier_counts[0] + cluster.sum_counter("stops_committed"), 50 * 20);
}

#[test]
fn paused_jobs_hold_no_lock_claim_worker_or_room_for_launches() {
    let mut cluster = Cluster::initialize(2, Config { backlog_max: 10, ..Config::default() });
    let long_stop = "for _ in range(2_000_000): pass";
    cluster.launch_job(1, 1, "@atomic", &format!("hop(data)\nput('key', 1)\nhop(home)\n{long_stop}\nhop(data)"));
    cluster.run_until(|cluster| cluster.sum_counter("tasks_started") == 1, |_, _, _| true);
    cluster.launch_job(2, 1, "", "hop(data)\nput('key', 2)");
    cluster.launch_job(3, 1, "", long_stop);
    cluster.run_until(|cluster| cluster.sum_gauge("blocked_stops") == 1, |_, _, _| true);
    (1..=4).for_each(|job| cluster.schedule_job(job, build_pause(1, true)));
    [15, 20].into_iter().for_each(|program_count| cluster.launch_job(4, program_count, "", "pass"));
    cluster.run_for(Duration::from_millis(300), |_, _, _| true);
    assert_eq!(cluster.sum_gauge("blocked_stops"), 0);

    // The attempt ends, and the next job gets its lock.
    cluster.launch_job(5, 1, "@atomic", "hop(data)\nput('key', 5)");
    cluster.finish_programs(2);
    cluster.run_for(Duration::from_millis(300), |_, _, _| true);
    assert_eq!([1, 2, 3, 4, 5].map(|job| cluster.count_results(job)), [1, 0, 0, 0, 1]);
    assert!(cluster.members.iter().all(|member| member.tasks.is_empty()));

    (2..=3).for_each(|job| cluster.schedule_job(job, build_pause(2, false)));
    cluster.call_shard(HOME, ShardRequest::Jobs(JobRequest::CancelJob { job: JobNumber(4) }));
    cluster.finish_programs(24);
}
