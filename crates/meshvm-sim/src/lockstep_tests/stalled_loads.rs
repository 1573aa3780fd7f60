//! A leader whose disk stalls while its only work waits for a page, so that it has nothing to propose.

use meshvm_protocol::{JobRequest, JobResponse};
use serde_json::json;

use super::requests::JOB;
use super::*;

const HOME: ShardId = ShardId(1);
const STALLED_SHARD: ShardId = ShardId(2);
const SOURCE: &str = "
from meshvm import get, hop

def main(partition):
    hop(partition)
    return get('value')
";

/// Returns the cluster, and the leader of `STALLED_SHARD`, on which no sync and no load finishes.
fn stall_leader() -> (Cluster, NodeId) {
    let mut cluster = Cluster::initialize(2, Config::default());
    let leader = cluster.find_leader(STALLED_SHARD).unwrap();
    assert_ne!(cluster.find_leader(HOME), Some(leader));
    cluster.import_record(&cluster.find_partition(STALLED_SHARD), "value", 1);
    cluster.force_checkpoints();
    // A record of watermarks that waits for its sync would start the probe too.
    cluster.run_connected();
    let member = cluster.get_member(leader);
    member.disk.get_record_directory().evict_pages();
    member.is_disk_stalled = true;
    member.disk.0.borrow_mut().page_cache = Some(Default::default());
    (cluster, leader)
}

#[test]
fn program_finishes_although_its_stop_waits_for_a_stalled_load() {
    let (mut cluster, _) = stall_leader();
    let launch = cluster.build_launch(HOME, SOURCE, &json!(cluster.find_partition(STALLED_SHARD)));
    assert!(matches!(cluster.call_shard(HOME, launch), Response::Jobs(JobResponse::Launched { .. })));
    cluster.run_until(|cluster| cluster.sum_counter("results_committed") == 1, |_, _, _| true);
    assert_eq!(cluster.sum_counter("disk_waits"), 1);
}

#[test]
fn leader_is_replaced_while_a_request_waits_for_a_stalled_load() {
    let (mut cluster, leader) = stall_leader();
    let request =
        Request::Shard(STALLED_SHARD, ShardRequest::Jobs(JobRequest::ReadResults { job: JOB, first_index: 0 }));
    cluster.pass_input(leader, Input::Request { id: RequestId(2), request });
    cluster.run_until(|cluster| cluster.find_leader(STALLED_SHARD).is_some_and(|node| node != leader), |_, _, _| true);
    assert_eq!(cluster.sum_counter("disk_waits"), 1);
}
