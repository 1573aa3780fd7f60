//! Disks lose entries while a command or a message that depends on them is still on its way.

use meshvm_protocol::{AuditState, CatalogRequest, ReplicaRole};

use super::*;

const NODES: [NodeId; 3] = [FIRST_LEADER, CANDIDATE, VOTER];

fn start_empty_founder(cluster: &mut Cluster, id: NodeId) {
    cluster.restart_from_copy(id, &Default::default());
    let request = Request::Initialize { boot_id: cluster.start_count, founding: FoundingId(1) };
    cluster.pass_input(id, Input::Request { id: RequestId(1), request });
}

#[test]
fn initialization_does_not_found_a_shard_that_has_lost_a_confirmed_write() {
    let mut cluster = Cluster { data_shard_count: 1, ..Cluster::default() };
    NODES.into_iter().for_each(|id| start_empty_founder(&mut cluster, id));
    let is_delivered = |_, recipient, message: &PeerMessage| recipient != VOTER || !has_raft_message(message, "Append");
    cluster.run_for(Duration::from_secs(3), is_delivered);
    let request = ShardRequest::Catalog(CatalogRequest::SetRetention(meshvm_protocol::RetentionSetting {
        duration: Some(Duration::from_secs(86_400)),
        version: 1,
    }));
    cluster.call_shard_with_filter(ShardId::METADATA, request, is_delivered);
    let confirmed = cluster.call_shard_with_filter(
        ShardId::METADATA,
        ShardRequest::Catalog(CatalogRequest::GetRetention),
        is_delivered,
    );

    [FIRST_LEADER, CANDIDATE].into_iter().for_each(|id| start_empty_founder(&mut cluster, id));
    cluster.run_for(Duration::from_secs(5), |_, _, _| true);
    assert_eq!(cluster.get_replica(FIRST_LEADER).role, ReplicaRole::Leader);
    let response = cluster.call_shard(ShardId::METADATA, ShardRequest::Catalog(CatalogRequest::GetRetention));
    assert!(matches!(confirmed, Response::Error(_)) || response == confirmed, "{response:?} follows {confirmed:?}");
}

/// Returns a cluster whose disks are all from before a launch at shard 1, and the offers to `destination` that the
/// lost history has sent. `clock_seconds` has the Unix time of each restart from those disks, of which the last
/// follows the launch. With two equal times, the shards lead in the epochs of those offers again.
fn lose_launch(destination: ShardId, clock_seconds: &[u64]) -> (Cluster, Vec<(NodeId, NodeId, PeerMessage)>) {
    let mut cluster = Cluster::initialize(2, Config::default());
    let old_images = cluster.copy_disks();
    let restart_nodes = |cluster: &mut Cluster, seconds| {
        cluster.config.clock_origin = Duration::from_secs(seconds);
        NODES.into_iter().for_each(|id| cluster.restart_from_copy(id, &old_images));
        cluster.run_for(Duration::from_secs(3), |_, _, message| message.kind() != "elected");
    };
    let (&last_seconds, earlier_seconds) = clock_seconds.split_last().unwrap();
    earlier_seconds.iter().for_each(|&seconds| restart_nodes(&mut cluster, seconds));
    let source = "from meshvm import hop\ndef main(name):\n    hop(name)\n";
    let launch = cluster.build_launch(ShardId(1), source, &cluster.find_partition(ShardId(2)).into());
    let is_offer = |message: &PeerMessage| format!("{message:?}").contains(&format!("Custody({destination:?}, Offer"));
    cluster.call_shard_with_filter(ShardId(1), launch, |_, _, message| !is_offer(message));
    cluster.run_for(Duration::from_millis(100), |_, _, message| !is_offer(message));
    let offers: Vec<_> = cluster.undelivered.drain(..).filter(|(.., message)| is_offer(message)).collect();
    assert!(!offers.is_empty());
    restart_nodes(&mut cluster, last_seconds);
    (cluster, offers)
}

fn deliver_offers((mut cluster, offers): (Cluster, Vec<(NodeId, NodeId, PeerMessage)>)) -> Cluster {
    for (sender, recipient, message) in offers {
        cluster.pass_input(recipient, Input::Message { sender, message });
    }
    cluster.run_for(Duration::from_secs(1), |_, _, _| true);
    cluster
}

#[test]
fn offer_of_a_lost_history_is_fenced_once_the_audit_has_been_answered() {
    assert_eq!(deliver_offers(lose_launch(ShardId(2), &[0])).sum_counter("fenced_offers"), 1);
}

#[test]
fn result_of_a_lost_launch_stalls_its_home_and_stops_no_node() {
    let mut cluster = deliver_offers(lose_launch(ShardId(1), &[0, 0]));
    for id in NODES {
        assert_eq!(cluster.get_shard_replica(id, ShardId(1)).problem, Some(AuditState::Contradicted.to_string()));
        assert_ne!(cluster.get_shard_replica(id, ShardId(1)).role, ReplicaRole::Leader);
        cluster.start_node(id);
        cluster.run_for(Duration::from_secs(3), |_, _, _| true);
    }
}

#[test]
fn offer_of_a_lost_history_is_fenced_although_that_history_had_an_election() {
    for destination in [1, 2].map(ShardId) {
        let cluster = deliver_offers(lose_launch(destination, &[1000, 1003]));
        assert_eq!(cluster.sum_counter("fenced_offers"), 1, "destination is {destination}");
    }
}

#[test]
#[should_panic(expected = "the offer has passed the fence")]
fn offer_of_a_lost_history_is_fenced_although_the_clock_has_gone_back() {
    let cluster = deliver_offers(lose_launch(ShardId(2), &[1003, 1000]));
    assert_eq!(cluster.sum_counter("fenced_offers"), 1, "the offer has passed the fence");
}
