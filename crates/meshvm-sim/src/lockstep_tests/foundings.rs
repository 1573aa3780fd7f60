//! A cluster is founded again with the same members.

use meshvm_core::FatalError;
use meshvm_protocol::{
    CatalogRequest, CatalogResponse, FoundingState, NodeRecoveryState, ReplicaRole, RequestError, select_founding,
};

use super::lost_disks::{create_job, recover_cluster};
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
        let [(node, own_id), (_, peer_id)] = conflict.0;
        assert_eq!((node, own_id < peer_id), (VOTER, is_earlier));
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

/// Runs the cluster, and returns the nodes that a message has stopped, each with its error.
fn collect_stopped_nodes(cluster: &mut Cluster) -> Vec<(NodeId, FatalError)> {
    let mut stopped_nodes = Vec::new();
    for _ in 0..SETTLING_DURATION.div_duration_f64(STEP_DURATION) as u32 {
        cluster.step_nodes(|_, _, _| false);
        for (sender, recipient, message) in std::mem::take(&mut cluster.undelivered) {
            let (now, node) = (Timestamp(cluster.now), &mut cluster.get_member(recipient).node);
            if let Some(Err(error)) = node.as_mut().map(|node| node.handle(now, Input::Message { sender, message })) {
                *node = None;
                stopped_nodes.push((recipient, error));
            }
        }
    }
    stopped_nodes
}

/// `replace` runs once with each clock, and node 3 then returns with its disk of the first run. `is_full_restart` leaves no
/// leader that could show which run is current. Returns the error of node 3, which is the only node that may stop.
fn return_directory(
    clock_seconds: [u64; 2],
    is_full_restart: bool,
    replace: impl Fn(&mut Cluster, &[DiskImage; 3]),
) -> Option<FatalError> {
    let mut cluster = Cluster::elect_first_leader();
    cluster.run_for(SETTLING_DURATION, |_, _, _| true);
    let initial_images = cluster.copy_disks();
    let [lost_images, mut images] = clock_seconds.map(|seconds| {
        cluster.config.clock_origin = Duration::from_secs(seconds);
        replace(&mut cluster, &initial_images);
        create_job(&mut cluster, &seconds.to_string());
        cluster.run_for(SETTLING_DURATION, |_, _, _| true);
        cluster.copy_disks()
    });
    let history = get_node_state(&mut cluster, FIRST_LEADER).history;
    images[2] = lost_images[2].clone();
    for id in ALL_NODES.into_iter().filter(|&id| is_full_restart || id == VOTER) {
        cluster.restart_from_copy(id, &images);
    }
    let mut stopped_nodes = collect_stopped_nodes(&mut cluster);
    assert!(stopped_nodes.iter().all(|&(id, _)| id == VOTER), "{clock_seconds:?}: {stopped_nodes:?}");
    assert_eq!(get_node_state(&mut cluster, FIRST_LEADER).history, history, "{clock_seconds:?}");
    stopped_nodes.pop().map(|(_, error)| error)
}

const FORWARD_CLOCK: [u64; 2] = [100_000, 200_000];
const BACKWARD_CLOCK: [u64; 2] = [200_000, 100_000];

#[test]
fn directory_of_another_founding_stops_only_its_own_node_whatever_the_clocks_were() {
    let initialize = |cluster: &mut Cluster, _: &_| {
        cluster.members = Default::default();
        replace_cluster(cluster);
    };
    let recover = |cluster: &mut Cluster, _: &_| recover_cluster(cluster, &Default::default());
    for is_full_restart in [true, false] {
        for clock_seconds in [FORWARD_CLOCK, BACKWARD_CLOCK] {
            let error = return_directory(clock_seconds, is_full_restart, initialize);
            assert!(matches!(error, Some(FatalError::ForeignFounding(_))), "{clock_seconds:?}: {error:?}");
        }
        let errors = [FORWARD_CLOCK, BACKWARD_CLOCK].map(|clock| return_directory(clock, is_full_restart, recover));
        assert!(matches!(errors, [Some(FatalError::Damaged(_)), Some(FatalError::ForeignFounding(_))]), "{errors:?}");
    }
}

/// Both recoveries start from the same disk, so they have the same founding and incarnation.
#[test]
fn directory_of_a_lost_recovery_does_not_replace_the_lineage_whatever_the_clocks_were() {
    let recover = |cluster: &mut Cluster, images: &[DiskImage; 3]| {
        recover_cluster(cluster, &[images[0].clone(), Default::default(), Default::default()]);
    };
    for is_full_restart in [true, false] {
        let errors = [FORWARD_CLOCK, BACKWARD_CLOCK].map(|clock| return_directory(clock, is_full_restart, recover));
        assert!(matches!(errors, [Some(FatalError::Damaged(_)), None]), "{is_full_restart}: {errors:?}");
    }
}
