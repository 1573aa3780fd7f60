//! Late copies of a job's cancellation.

use meshvm_protocol::{CatalogRequest, CatalogResponse, JobEvent, JobPhase};

use super::lost_disks::create_job;
use super::*;

/// A waiting retry fails if `cancellation_count` rises.
#[test]
fn copy_of_a_cancellation_is_not_counted() {
    let mut cluster = Cluster::elect_first_leader();
    create_job(&mut cluster, "job");
    for (earlier_count, expected_count) in [(0, 1), (0, 1), (1, 2), (0, 2), (1, 2)] {
        let request = CatalogRequest::UpdateJob { name: "job".to_owned(), event: JobEvent::Cancel { earlier_count } };
        let response = cluster.call_shard(ShardId::METADATA, ShardRequest::Catalog(request));
        let Response::Catalog(CatalogResponse::Job(job)) = response else { panic!("UpdateJob returned {response:?}") };
        assert_eq!((job.phase, job.cancellation_count), (JobPhase::Cancelled, expected_count));
    }
}
