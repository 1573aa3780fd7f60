//! Only an authentic receipt of a lost entry stalls a shard.

use meshvm_protocol::{
    Call, CatalogRequest, CatalogResponse, ClusterRequest, ClusterResponse, Epoch, JobRequest, JobResponse, Receipt,
    RequestError,
};

use super::*;

#[test]
fn only_the_authentic_receipt_of_a_lost_launch_stalls_its_shard() {
    let config = Config { clock_origin: Duration::from_secs(1000), ..Config::default() };
    let (mut cluster, shard) = (Cluster::initialize(1, config), ShardId(1));
    let launch_program = |cluster: &mut Cluster| {
        let launch = cluster.build_launch(shard, "def main(value):\n    return value\n", &1.into());
        let response = cluster.call_shard(shard, launch);
        let Response::Jobs(JobResponse::Launched { receipt, .. }) = response else {
            panic!("Launch returned {response:?}")
        };
        cluster.run_for(Duration::from_secs(1), |_, _, _| true);
        receipt
    };
    let launch = cluster.build_launch(shard, "def main(value):\n    return value\n", &1.into());
    let ShardRequest::Jobs(JobRequest::Launch { definition: Some(definition), .. }) = launch else { unreachable!() };
    let request =
        ShardRequest::Catalog(CatalogRequest::CreateJob { name: "job".to_owned(), definition, created_at_ms: 0 });
    assert!(matches!(cluster.call_shard(ShardId::METADATA, request), Response::Catalog(CatalogResponse::Job(_))));
    let kept_receipt = launch_program(&mut cluster);
    let images = cluster.copy_disks();
    let lost_receipt = launch_program(&mut cluster);
    ALL_NODES.into_iter().for_each(|id| cluster.restart_from_copy(id, &images));
    cluster.run_for(Duration::from_secs(5), |_, _, _| true);
    let later_receipt = launch_program(&mut cluster);

    let forged_receipt = Receipt { index: lost_receipt.index + 1, ..lost_receipt };
    for (receipts, expected) in [(vec![kept_receipt, forged_receipt, later_receipt], 0), (vec![lost_receipt], 1)] {
        assert_eq!(
            cluster.call_shard(shard, ShardRequest::Cluster(ClusterRequest::VerifyReceipts(receipts))),
            [Response::Done, Response::Cluster(ClusterResponse::EntryLost)][expected as usize]
        );
        assert_eq!(cluster.sum_counter("regressions_detected"), expected);
    }
}

/// Its successor may have issued a receipt, and lost that entry.
#[test]
fn leader_without_a_quorum_verifies_no_receipt() {
    let mut cluster = Cluster::elect_first_leader();
    let (id, receipt) = (RequestId(2), Receipt { epoch: Epoch(1000), index: 1, code: [0; 16] });
    let request =
        Request::Shard(ShardId::METADATA, ShardRequest::Cluster(ClusterRequest::VerifyReceipts(vec![receipt])));
    cluster.pass_input(FIRST_LEADER, Input::Request { id, request });
    cluster.run_until(|cluster| cluster.responses.contains_key(&id), |_, _, _| false);
    let response = &cluster.responses[&id];
    assert!(matches!(response, Response::Error(RequestError::NotLeader { .. })), "{response:?}");
}

/// The call has searched index 0 before the rollback, when another program's result had it.
#[test]
fn call_searches_again_after_a_rollback() {
    let config = Config { clock_origin: Duration::from_secs(1000), ..Config::default() };
    let (mut cluster, shard) = (Cluster::initialize(1, config), ShardId(1));
    let launch = cluster.build_launch(shard, "def main(value):\n    return value\n", &1.into());
    let ShardRequest::Jobs(JobRequest::Launch { job, definition, mut launches, .. }) = launch.clone() else {
        unreachable!()
    };
    let images = cluster.copy_disks();
    ALL_NODES.into_iter().for_each(|id| cluster.restart_from_copy(id, &images));
    cluster.run_for(Duration::from_secs(5), |_, _, _| true);
    cluster.call_shard(shard, launch);
    cluster.run_for(Duration::from_secs(1), |_, _, _| true);
    let call = Call { definition, searched_indexes: Some(0..1), ..Call::new(job, launches.remove(0)) };
    let response = cluster.call_shard(shard, ShardRequest::Jobs(JobRequest::Call(Box::new(call))));
    assert!(matches!(response, Response::Jobs(JobResponse::Results(..))), "{response:?}");
}
