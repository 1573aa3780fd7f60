//! The purge of a job whose last decision is delayed.

use meshvm_protocol::{JobRequest, JobResponse, RequestError};
use serde_json::json;

use super::requests::JOB;
use super::*;

const HOME: ShardId = ShardId(1);
const PARTICIPANT: ShardId = ShardId(2);
const SOURCE: &str = "
from meshvm import atomic, hop, put

@atomic
def main(partition):
    hop(partition)
    put('value', 1)
";

/// The decision adds a block to the history, which no later request would remove.
#[test]
fn purge_waits_for_the_decision_of_a_finished_program() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let is_delivered = |_, _, message: &PeerMessage| !format!("{message:?}").contains("kind: Decision");
    let launch = cluster.build_launch(HOME, SOURCE, &json!(cluster.find_partition(PARTICIPANT)));
    assert!(matches!(
        cluster.call_shard_with_filter(HOME, launch, is_delivered),
        Response::Jobs(JobResponse::Launched { .. })
    ));
    cluster.run_until(|cluster| cluster.sum_counter("results_committed") == 1, is_delivered);
    for shard in [HOME, PARTICIPANT] {
        cluster.call_shard_with_filter(shard, ShardRequest::Jobs(JobRequest::CloseJob { job: JOB }), is_delivered);
    }
    let purge = ShardRequest::Jobs(JobRequest::PurgeJob { job: JOB });
    assert_eq!(cluster.call_shard_with_filter(HOME, purge.clone(), is_delivered), Response::Done);
    let response = cluster.call_shard_with_filter(PARTICIPANT, purge.clone(), is_delivered);
    assert!(!cluster.undelivered.is_empty(), "no decision was delayed");
    assert!(matches!(response, Response::Error(RequestError::Busy { .. })), "PurgeJob returned {response:?}");

    cluster.run_for(Duration::from_secs(5), |_, _, _| true);
    assert_eq!(cluster.call_shard(PARTICIPANT, purge), Response::Done);
    cluster.run_until(|cluster| cluster.list_temporary_keys().is_empty(), |_, _, _| true);
}
