//! A cluster is founded again with the same members.

use meshvm_core::FatalError;
use meshvm_protocol::{
    CatalogRequest, CatalogResponse, FoundingState, NodeRecoveryState, ReplicaRole, RequestError, select_founding,
};

use super::*;

const SETTLING_DURATION: Duration = Duration::from_secs(3);

fn get_node_state(cluster: &mut Cluster, id: NodeId) -> NodeRecoveryState {
    cluster.get_member(id).node.as_ref().unwrap().get_recovery_state().unwrap()
}

/// The disks are emptied one at a time, so the empty nodes hear the id of the lost founding.
fn replace_cluster(cluster: &mut Cluster) {
    cluster.get_member(CANDIDATE).node = None;
    for id in ALL_NODES {
        cluster.restart_from_copy(id, &Default::default());
        cluster.run_for(SETTLING_DURATION, |_, _, _| true);
    }
    let founding = select_founding(ALL_NODES.map(|id| (id, get_node_state(cluster, id).founding))).unwrap().unwrap();
    for id in ALL_NODES {
        let request = Request::Initialize { boot_id: get_node_state(cluster, id).boot_id, founding };
        cluster.pass_input(id, Input::Request { id: RequestId(1), request });
    }
    cluster.run_for(SETTLING_DURATION, |_, _, _| true);
    assert_eq!(cluster.get_replica(FIRST_LEADER).role, ReplicaRole::Leader);
}

#[test]
fn initialization_does_not_reuse_the_id_of_a_cluster_that_has_lost_all_disks() {
    let mut cluster = Cluster::elect_first_leader();
    let old_state = get_node_state(&mut cluster, VOTER).founding;
    let FoundingState::Bound(old_id) = old_state else { panic!("{old_state:?}") };
    let request = ShardRequest::InFounding(old_id, ShardRequest::Catalog(CatalogRequest::GetRetention).into());
    assert!(matches!(
        cluster.call_shard(ShardId::METADATA, request.clone()),
        Response::Catalog(CatalogResponse::Retention(_))
    ));
    replace_cluster(&mut cluster);
    assert_eq!(cluster.call_shard(ShardId::METADATA, request), Response::Error(RequestError::CatalogReplaced));
    let states = ALL_NODES.map(|id| get_node_state(&mut cluster, id).founding);
    assert!(matches!(states[0], FoundingState::Bound(_)) && states[0] != old_state, "{states:?}");
    assert_eq!(states, [states[0]; 3]);
}

#[test]
fn only_the_node_with_the_disk_of_an_earlier_or_later_founding_stops() {
    for is_earlier in [true, false] {
        let mut cluster = Cluster::elect_first_leader();
        let mut foreign_images = cluster.copy_disks();
        replace_cluster(&mut cluster);
        if !is_earlier {
            let images = std::mem::replace(&mut foreign_images, cluster.copy_disks());
            ALL_NODES.into_iter().for_each(|id| cluster.restart_from_copy(id, &images));
            cluster.run_for(SETTLING_DURATION, |_, _, _| true);
        }
        cluster.restart_from_copy(VOTER, &foreign_images);
        let is_delivered = |_, recipient, message: &PeerMessage| recipient != VOTER || message.kind() != "admission";
        cluster.run_for(SETTLING_DURATION, is_delivered);
        assert_eq!(cluster.get_replica(VOTER).role, ReplicaRole::Recovering);
        let response = cluster.call_shard_with_filter(
            ShardId::METADATA,
            ShardRequest::Catalog(CatalogRequest::GetRetention),
            is_delivered,
        );
        assert!(matches!(response, Response::Catalog(CatalogResponse::Retention(_))), "{response:?}");

        let ((sender, _, message), now) = (cluster.undelivered.pop().unwrap(), Timestamp(cluster.now));
        let result = cluster.get_member(VOTER).node.as_mut().unwrap().handle(now, Input::Message { sender, message });
        let Err(FatalError::ForeignFounding(conflict)) = result else { panic!("{result:?}") };
        assert_eq!(conflict.earlier_node == VOTER, is_earlier);
    }
}

#[test]
fn empty_node_that_has_heard_the_lost_founding_rejoins_the_current_one() {
    let mut cluster = Cluster::elect_first_leader();
    let message = cluster.last_batches[&(FIRST_LEADER, VOTER)].clone();
    replace_cluster(&mut cluster);
    cluster.restart_from_copy(VOTER, &Default::default());
    cluster.pass_input(VOTER, Input::Message { sender: FIRST_LEADER, message });
    cluster.run_until(|cluster| cluster.get_replica(VOTER).role == ReplicaRole::Follower, |_, _, _| true);
}

/// A quarantine leaves a node only the map of its join.
#[test]
fn map_from_the_join_of_a_lost_cluster_does_not_spread() {
    let mut cluster = Cluster::elect_first_leader();
    cluster.add_joiner();
    let lost_map = cluster.get_map().clone();
    *cluster.get_member(JOINER) = Member::default();
    ALL_NODES.into_iter().for_each(|id| cluster.get_member(id).node = None);
    replace_cluster(&mut cluster);
    cluster.start_with_map(JOINER, lost_map);
    let is_refusal = |message: &PeerMessage| format!("{message:?}").contains("FoundingRefusal");
    cluster.run_for(SETTLING_DURATION, |_, _, message| !is_refusal(message));
    assert!(!cluster.get_map().members.contains_key(&JOINER), "the cluster has the lost map");
    assert!(cluster.undelivered.iter().any(|(_, recipient, message)| *recipient == JOINER && is_refusal(message)));
}
