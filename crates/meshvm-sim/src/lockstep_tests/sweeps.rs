//! The programs of colocated jobs.

use meshvm_protocol::{JobNumber, JobRequest, JobResponse, JobSchedule, Priority};

use super::programs::{DATA_SHARD, HOME};
use super::*;

fn get_colocated_job() -> u64 {
    JobNumber(100).find_colocated().0
}

/// The fold of `SLOW_VALUE` needs a worker.
const COMBINER: &str = "
def combine(left, right):
    for _ in range(right):
        pass
    return left + right
";
const SLOW_VALUE: i64 = 2_000_000;

impl Cluster {
    /// Stores `value` at `HOME`, and extends the job that adds up the stored values to `program_count` programs.
    fn launch_sum(&mut self, value: i64, program_count: usize) {
        self.import_record(&self.find_partition(HOME), "key", value);
        self.launch_job_at(HOME, get_colocated_job(), program_count, COMBINER, "hop(home)\nreturn get('key')");
    }

    /// Returns the combined value of that job, and the number of its programs.
    fn read_sum(&mut self) -> (i64, u64) {
        let request = JobRequest::ReadCombinedValues { job: JobNumber(get_colocated_job()), start_after: None };
        let response = self.call_shard(HOME, ShardRequest::Jobs(request));
        let Response::Jobs(JobResponse::CombinedValues { values, .. }) = &response else { panic!("{response:?}") };
        let [value] = &values[..] else { panic!("{response:?}") };
        (crate::workload::decode_document(&value.document).as_i64().unwrap(), value.totals.program_count)
    }
}

#[test]
fn only_a_reader_of_its_home_takes_one_command_and_its_outcome_is_unchanged() {
    for (body, local_count) in [
        ("print('a')\nhop(home)\nprint('b')\nreturn get('key')", 1),
        ("hop(data)\nreturn get('key')", 0),
        ("hop(home)\nput('other', 1)", 0),
        ("hop(home)\nhop(home)", 0),
        ("hop(home)\nraise ValueError()", 0),
    ] {
        let mut cluster = Cluster::initialize(2, Config::default());
        for shard in [DATA_SHARD, HOME] {
            cluster.import_record(&cluster.find_partition(shard), "key", shard.0.into());
        }
        let jobs = [1, get_colocated_job()];
        jobs.into_iter().for_each(|job| cluster.launch_job(job, 1, "", body));
        cluster.run_until_result_count(2);
        assert_eq!(cluster.sum_counter("local_results_committed"), local_count, "{body}");
        let [expected, actual] = jobs.map(|job| cluster.read_outcome(job));
        assert_eq!(actual, expected, "{body}");
    }
}

#[test]
fn reader_of_its_home_sees_a_commit_whose_decision_is_delayed() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let lacks_decision = |_, _, message: &PeerMessage| !format!("{message:?}").contains("kind: Decision");
    cluster.launch_job_at(DATA_SHARD, 1, 1, "@atomic", "hop(home)\nput('key', 1)");
    cluster.run_until(|cluster| cluster.sum_counter("results_committed") == 1, lacks_decision);
    cluster.launch_job(get_colocated_job(), 1, "", "hop(home)\nreturn get('key')");
    cluster.run_until_result_count(2);
    assert_eq!(cluster.read_outcome(get_colocated_job()).value, Some(crate::workload::encode_document(&1)));
}

#[test]
fn sweep_yields_to_other_jobs_of_its_priority_and_continues() {
    let count_results = |other_priority: Option<Priority>| {
        let mut cluster = Cluster::initialize(2, Config::default());
        if let Some(priority) = other_priority {
            cluster.schedule_job(1, JobSchedule { version: 1, priority, ..Default::default() });
            cluster.launch_job(1, 1, "", "for _ in range(1000): hop(home)");
        }
        cluster.launch_job(get_colocated_job(), 2000, "", "hop(home)");
        cluster.run_for(Duration::from_millis(300), |_, _, _| true);
        cluster.sum_counter("local_results_committed")
    };
    let counts @ [alone, beside_low, beside_normal] =
        [None, Some(Priority::Low), Some(Priority::Normal)].map(count_results);
    assert!(beside_low > alone * 9 / 10 && (alone / 20..alone / 2).contains(&beside_normal), "{counts:?}");
}

/// B1220. The earlier job has too few launches to yield.
#[test]
fn gas_of_a_finished_colocated_job_does_not_delay_a_later_sweep() {
    let count_results = |earlier_program_count: usize| {
        let mut cluster = Cluster::initialize(2, Config::default());
        cluster.launch_job(1, 1, "", "for _ in range(1000): hop(home)");
        cluster.launch_job(get_colocated_job(), earlier_program_count, "", "for _ in range(50): hop(home)");
        cluster.run_until_result_count(earlier_program_count as u64);
        cluster.run_for(Duration::from_secs(1), |_, _, _| true);
        cluster.launch_job(2, 1, "", "for _ in range(1000): hop(home)");
        cluster.launch_job(JobNumber(get_colocated_job() + 1).find_colocated().0, 2000, "", "hop(home)");
        cluster.run_for(Duration::from_millis(300), |_, _, _| true);
        cluster.sum_counter("local_results_committed")
    };
    let counts @ [after_small_job, after_large_job] = [1, 500].map(count_results);
    assert!(after_small_job > 50 && after_large_job > after_small_job * 9 / 10, "{counts:?}");
}

#[test]
fn reader_of_its_home_is_not_folded_while_a_worker_folds() {
    let mut cluster = Cluster::initialize(2, Config::default());
    cluster.launch_sum(1, 1);
    cluster.run_until_result_count(1);
    cluster.launch_sum(SLOW_VALUE, 2);
    cluster.run_until(|cluster| cluster.members.iter().any(|member| !member.tasks.is_empty()), |_, _, _| true);
    cluster.launch_sum(2, 3);
    cluster.run_for(20 * STEP_DURATION, |_, _, _| true);
    cluster.finish_programs(3);
    assert_eq!(cluster.read_sum(), (SLOW_VALUE + 3, 3));
}

/// The first leader is cut off, and goes on to run programs that it cannot commit.
#[test]
fn readers_of_their_home_are_folded_once_across_a_failover() {
    const PROGRAM_COUNT: u64 = 600;
    let mut cluster = Cluster::initialize(2, Config::default());
    let leader = cluster.find_leader(HOME).unwrap();
    cluster.launch_sum(3, PROGRAM_COUNT as usize);
    cluster.run_until(|cluster| cluster.sum_counter("local_results_committed") > 0, |_, _, _| true);
    cluster.run_for(Duration::from_secs(5), |sender, recipient, _| ![sender, recipient].contains(&leader));
    cluster.run_connected();
    assert!(cluster.sum_counter("fenced_stops") > 0);
    assert_eq!(cluster.read_sum(), (3 * PROGRAM_COUNT as i64, PROGRAM_COUNT));
}
