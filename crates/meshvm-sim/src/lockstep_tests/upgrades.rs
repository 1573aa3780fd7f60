//! The activation of a cluster version.

use meshvm_protocol::{
    CUT_START_TIMEOUT_MAX, CUT_TIMEOUT_MAX, ClusterRequest, CutRequest, CutScope, CutSettings, OperationResponse,
};

use super::*;

#[test]
fn node_keeps_a_version_that_only_a_message_has_named() {
    let version = Config::default().installed_version + 1;
    let mut cluster = Cluster::initialize(1, Config { installed_version: version, ..Config::default() });
    for id in ALL_NODES {
        cluster.pass_input(id, Input::Request { id: RequestId(1), request: Request::PrepareVersion(version) });
    }
    let process = cluster.get_member(VOTER).node.take();
    let activation = ClusterRequest::ActivateVersion { version, last_node: VOTER };
    cluster.call_shard(ShardId::METADATA, ShardRequest::Cluster(activation));
    cluster.run_connected();

    cluster.get_member(VOTER).node = process;
    let message = cluster.last_batches[&(CANDIDATE, VOTER)].clone();
    cluster.pass_input(VOTER, Input::Message { sender: CANDIDATE, message });
    cluster.run_isolated(10 * STEP_DURATION);
    cluster.cut_power(&[VOTER]);
    let node = cluster.get_member(VOTER).node.as_ref().unwrap();
    assert!(node.map().get_cluster_version() < version, "the node has the map with the activation");
    assert_eq!(node.get_status().gauges["cluster_version"], u64::from(version));
}

/// The release of a node that has joined after the first phase is unchecked.
#[test]
fn activation_has_no_effect_after_a_join() {
    let version = Config::default().installed_version + 1;
    let mut cluster = Cluster::initialize(1, Config { installed_version: version, ..Config::default() });
    cluster.add_joiner();
    cluster.run_connected();
    for last_node in [VOTER, JOINER] {
        let activation = ClusterRequest::ActivateVersion { version, last_node };
        cluster.call_shard(ShardId::METADATA, ShardRequest::Cluster(activation));
        cluster.run_connected();
        assert_eq!(cluster.get_map().get_cluster_version() == version, last_node == JOINER);
    }
}

/// The client of the previous release labels each backup with format version 4.
#[test]
fn shard_of_version_5_returns_no_jobs_for_a_backup_of_format_version_4() {
    let mut cluster = Cluster::elect_first_leader();
    let settings = CutSettings { clock: 1, start_timeout: CUT_START_TIMEOUT_MAX, timeout: CUT_TIMEOUT_MAX };
    for shard in [ShardId::METADATA, ShardId(1)] {
        cluster.call_cut(shard, CutRequest::Open(settings, CutScope::RecordsAndJobs, Default::default()));
        cluster.call_cut(shard, CutRequest::Start);
        let response = cluster.call_cut(shard, CutRequest::ReadJobs(Default::default()));
        assert!(format!("{response:?}").contains("upgrade the client"), "shard {shard}: {response:?}");
        let response = cluster.call_cut(shard, CutRequest::ReadVersion5Jobs(Default::default()));
        assert!(matches!(response, Response::Operations(OperationResponse::JobPage(_))), "shard {shard}: {response:?}");
    }
}
