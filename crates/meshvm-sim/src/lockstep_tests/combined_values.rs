//! Results that share their log entries with a large combined value.

use meshvm_protocol::{JobNumber, JobRequest, JobResponse};

use super::programs::HOME;
use super::*;

#[test]
fn page_of_results_ends_before_it_has_unpacked_all_large_values() {
    const PROGRAM_COUNT: u64 = 24;
    let (mut cluster, job) = (Cluster::initialize(2, Config::default()), JobNumber(1));
    // Each launch has one more id, and each fold has its own entry.
    for program_count in 1..=PROGRAM_COUNT as usize {
        cluster.launch_job(job.0, program_count, "def combine(left, right): return left", "return 'z' * 2_000_000");
        for _ in 0..3 {
            cluster.run_for(Duration::from_millis(20), |_, _, _| true);
            cluster.run_tasks();
        }
    }
    let (mut first_index, mut page_count) = (0, 0);
    while first_index < PROGRAM_COUNT {
        let request = JobRequest::ReadUnfoldedResults { job, indexes: first_index..PROGRAM_COUNT };
        let response = cluster.call_shard(HOME, ShardRequest::Jobs(request));
        let Response::Jobs(JobResponse::UnfoldedResults { results, next_index }) = response else {
            panic!("{response:?}")
        };
        assert!(results.is_empty() && next_index > first_index, "{results:?}, next_index={next_index}");
        (first_index, page_count) = (next_index, page_count + 1);
    }
    assert!(page_count > 1);
}
