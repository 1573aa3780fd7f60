//! The ages by which the retention deletes jobs.

use meshvm_protocol::{CatalogRequest, CatalogResponse, JobNumber, JobProgressMark};

use super::lost_disks::create_job;
use super::*;

fn measure_age(cluster: &mut Cluster, job: JobNumber, finished_count: u64) -> u64 {
    let mark = JobProgressMark { finished_count, ..Default::default() };
    let request = ShardRequest::Catalog(CatalogRequest::MeasureJobAges(vec![(job, mark)]));
    match cluster.call_shard(ShardId::METADATA, request) {
        Response::Catalog(CatalogResponse::JobAges(ages)) => ages[0].as_secs(),
        response => panic!("MeasureJobAges returned {response:?}"),
    }
}

fn run_for_ten_seconds(cluster: &mut Cluster) {
    (0..10).for_each(|_| cluster.run_for(Duration::from_secs(1), |_, _, _| true));
}

#[test]
fn age_of_a_job_ignores_the_time_of_day_outlasts_restarts_and_starts_again_with_each_result() {
    let mut cluster = Cluster::elect_first_leader();
    let job = create_job(&mut cluster, "job");
    cluster.run_for(Duration::from_secs(3), |_, _, _| true);
    assert_eq!(measure_age(&mut cluster, job, 1), 0);
    let wrong_origin = Duration::from_secs(31 * 86_400);
    ALL_NODES.into_iter().for_each(|id| cluster.get_member(id).node.as_mut().unwrap().set_clock_origin(wrong_origin));
    run_for_ten_seconds(&mut cluster);
    assert_eq!(measure_age(&mut cluster, job, 1), 10);

    cluster.config.clock_origin = 2 * wrong_origin;
    cluster.cut_power(&ALL_NODES);
    run_for_ten_seconds(&mut cluster);
    let age = measure_age(&mut cluster, job, 1);
    assert!((15..=20).contains(&age), "the age is {age} s after 20 s");
    assert_eq!([2, 1].map(|finished_count| measure_age(&mut cluster, job, finished_count)), [0, 0]);
}
