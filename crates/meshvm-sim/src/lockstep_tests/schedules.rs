//! Changes of a job's schedule.

use meshvm_protocol::{JobNumber, JobRequest, JobSchedule, Priority};

use super::programs::{DATA_SHARD, HOME};
use super::*;

/// Each stop takes about 100,000 gas.
const WALK: &str = "for _ in range(20):\n    hop(data)\n    for _ in range(20_000): pass";

impl Cluster {
    fn schedule_job(&mut self, job: u64, schedule: JobSchedule) {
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
