//! Restarts and pins while the metadata shard has a joint configuration.

use meshvm_protocol::{CatalogRequest, CatalogResponse, Configuration, RetentionSetting};

use super::*;

const FOUR_NODES: [NodeId; 4] = [OWNER, HOLDER, THIRD_NODE, JOINER];

impl Cluster {
    fn get_effective_configuration(&self, id: NodeId) -> Option<Configuration> {
        let mut configurations = self.members[id.0 as usize - 1].node.as_ref().unwrap().iter_configurations();
        configurations.find(|(shard, _)| *shard == ShardId::METADATA).map(|(_, configuration)| configuration)
    }

    fn get_leaving_voter(&self, id: NodeId) -> Option<NodeId> {
        self.get_effective_configuration(id)?.get_leaving_voter()
    }

    /// Drains `THIRD_NODE` until `OWNER` proposes the joint configuration, which only `recipients` get.
    fn propose_joint_configuration(&mut self, recipients: &[NodeId]) {
        self.add_joiner();
        self.request_change(MembershipChange::SetState(THIRD_NODE, NodeState::Draining));
        while self.get_leaving_voter(OWNER).is_none() {
            assert!(self.now < Duration::from_secs(60), "no voter is leaving: {:?}", self.get_map());
            self.step_nodes(|_, _, _| false);
            let is_proposed = self.get_leaving_voter(OWNER).is_some();
            self.deliver_selected_messages(|_, recipient| !is_proposed || recipients.contains(&recipient));
            self.write_checkpoints(&FOUR_NODES);
        }
        let informed_nodes = FOUR_NODES[1..].iter().filter(|&&id| self.get_leaving_voter(id) == Some(THIRD_NODE));
        assert_eq!(Vec::from_iter(informed_nodes.copied()), recipients);
    }

    /// Drops the other undelivered messages.
    fn deliver_selected_messages(&mut self, is_selected: impl Fn(NodeId, NodeId) -> bool) {
        for (sender, recipient, message) in std::mem::take(&mut self.undelivered) {
            if is_selected(sender, recipient) {
                self.pass_input(recipient, Input::Message { sender, message });
            }
        }
    }
}

#[test]
fn voters_that_are_no_quorum_of_the_joint_configuration_do_not_pin() {
    let mut cluster = Cluster::start_with_host_locks();
    cluster.propose_joint_configuration(&[HOLDER, THIRD_NODE, JOINER]);
    cluster.run_nodes(&[OWNER, THIRD_NODE]);
    assert_eq!([OWNER, THIRD_NODE].map(|id| cluster.get_pin(id)), [None; 2]);
    cluster.run_nodes(&[OWNER, HOLDER]);
    assert_eq!(cluster.get_holder(OWNER), Some(HOLDER));
}

/// The learner has the joint configuration of a deposed leader, so it campaigns.
#[test]
fn pinned_leader_does_not_vote_for_its_learner() {
    let mut cluster = Cluster::start_with_host_locks();
    cluster.propose_joint_configuration(&[JOINER]);
    cluster.get_member(OWNER).node = None;
    let survivors = [HOLDER, THIRD_NODE];
    // The survivors grant its pre-votes, and learn none of its epochs.
    cluster.run_for(SETTLING_DURATION, |sender, recipient, message| match sender {
        JOINER => has_raft_message(message, "PreVote") && !contains_text(message, "Heartbeat"),
        _ => recipient == JOINER && !has_raft_message(message, "PreVote"),
    });
    let mut requests = std::mem::take(&mut cluster.undelivered);
    requests.retain(|(sender, _, message)| *sender == JOINER && has_raft_message(message, "Vote"));

    assert!(cluster.can_serve_with(&survivors));
    let epoch = cluster.get_replica(HOLDER).epoch;
    assert!(epoch < cluster.get_replica(JOINER).epoch);
    assert_eq!(survivors.map(|id| cluster.get_holder(id)), [Some(THIRD_NODE), Some(HOLDER)]);
    assert!(cluster.get_effective_configuration(HOLDER).unwrap().has_member(JOINER));
    cluster.deliver_held_messages(requests);
    assert_eq!(survivors.map(|id| cluster.get_replica(id).epoch), [epoch; 2]);
}

/// The leaving and the joining voter are often in one failure domain.
#[test]
fn operator_accepts_two_uncertain_disks_without_both_moving_voters() {
    let mut cluster = Cluster::start_with_host_locks();
    cluster.import_record(&cluster.find_partition(SHARD), "key", 0);
    cluster.propose_joint_configuration(&[HOLDER, THIRD_NODE, JOINER]);
    cluster.step_nodes(|_, _, _| false);
    let (survivors, absent_nodes) = ([OWNER, HOLDER], [THIRD_NODE, JOINER]);
    absent_nodes.into_iter().for_each(|id| cluster.get_member(id).node = None);
    for id in survivors {
        cluster.get_member(id).disk.0.borrow_mut().image.has_uncertain_tail = true;
        cluster.start_node(id);
    }
    assert!(!cluster.can_serve_with(&survivors));
    for id in survivors {
        let state = cluster.get_member(id).node.as_ref().unwrap().get_recovery_state().unwrap();
        let options = AcceptanceOptions { absent_nodes: [THIRD_NODE].into(), ..Default::default() };
        let shards = DiskAcceptance::select_shards(&state, &options).map(|request| request.rejoining_shards);
        assert!(shards.iter().flatten().all(|(shard, _)| *shard != ShardId::METADATA));
        assert!(matches!(cluster.request_acceptance(id, &absent_nodes, false), Response::Error(_)));
        assert_eq!(cluster.get_recovery_state(id).awaited_nodes, absent_nodes);
        assert_eq!(cluster.request_acceptance(id, &absent_nodes, true), Response::Done);
        assert!(cluster.get_recovery_state(id).is_unconfirmed);
    }
    assert!(cluster.can_serve_with(&survivors));
    assert_eq!(cluster.count_records(SHARD), 1);
}

/// The joiner has helped to commit a write before it knew that its promotion was committed. On an old disk it is a learner
/// again, and after the leader's second loss, only its floor shows that the write has existed.
#[test]
fn floor_of_a_joiner_that_has_lost_its_promotion_counts() {
    let mut cluster = Cluster::elect_first_leader();
    cluster.propose_joint_configuration(&[HOLDER, THIRD_NODE, JOINER]);
    let joiner_map = cluster.get_map().clone();
    let setting = RetentionSetting { duration: Some(Duration::from_secs(86_400)), version: 1 };
    let request = Request::Shard(ShardId::METADATA, ShardRequest::Catalog(CatalogRequest::SetRetention(setting)));
    cluster.pass_input(OWNER, Input::Request { id: RequestId(8), request });
    cluster.run_for(4 * STEP_DURATION, |sender, recipient, _| (sender, recipient) == (OWNER, JOINER));
    cluster.deliver_selected_messages(|_, recipient| recipient == OWNER);
    cluster.run_until(|cluster| cluster.responses.contains_key(&RequestId(8)), |_, recipient, _| recipient == OWNER);
    assert_eq!(cluster.responses[&RequestId(8)], Response::Catalog(CatalogResponse::Retention(setting)));
    let last_entry = cluster.get_recovery_state(JOINER).last_entry;

    for id in [OWNER, JOINER, OWNER] {
        cluster.get_member(id).disk = Disk::default();
        cluster.start_with_map(id, if id == JOINER { joiner_map.clone() } else { cluster.build_map() });
        cluster.run_nodes_without(&FOUR_NODES, |_, message| contains_text(message, "Raft(RaftMessage"));
        assert_ne!(cluster.get_recovery_state(id).floor, Default::default(), "node {id} has not rejoined");
    }
    let floor = cluster.get_recovery_state(OWNER).floor;
    assert!(!cluster.can_serve_with(&FOUR_NODES), "floor is {floor:?}, and the write is entry {last_entry:?}");
    assert_eq!(floor, last_entry);
}

#[test]
fn floor_of_a_learner_omits_an_entry_that_only_the_leader_has() {
    let mut cluster = Cluster::elect_first_leader();
    cluster.add_joiner();
    cluster.request_change(MembershipChange::SetState(THIRD_NODE, NodeState::Draining));
    let is_raft_message = |message: &PeerMessage| contains_text(message, "Raft(RaftMessage");
    cluster.run_nodes_without(&FOUR_NODES, |sender, message| sender == JOINER && is_raft_message(message));
    let joiner = cluster.get_effective_configuration(HOLDER).unwrap().joiner;
    assert_eq!(joiner.map(|joiner| (joiner.node, joiner.is_voter)), Some((JOINER, false)));

    let committed_entry = cluster.get_recovery_state(HOLDER).last_entry;
    let setting = RetentionSetting { duration: Some(Duration::from_secs(86_400)), version: 1 };
    let request = Request::Shard(ShardId::METADATA, ShardRequest::Catalog(CatalogRequest::SetRetention(setting)));
    cluster.pass_input(OWNER, Input::Request { id: RequestId(8), request });
    cluster.run_for(4 * STEP_DURATION, |_, _, _| false);
    assert!(cluster.get_recovery_state(OWNER).last_entry > committed_entry);
    cluster.start_with_map(JOINER, cluster.get_map().clone());
    cluster.run_nodes_without(&FOUR_NODES, |_, message| is_raft_message(message));
    assert_eq!(cluster.get_recovery_state(HOLDER).last_entry, committed_entry);

    cluster.get_member(OWNER).disk = Disk::default();
    [OWNER, HOLDER].into_iter().for_each(|id| cluster.start_with_map(id, cluster.build_map()));
    cluster.run_nodes(&FOUR_NODES);
    let state = cluster.get_recovery_state(HOLDER);
    assert!(state.last_entry.0 > committed_entry.0, "no leader was elected: {state:?}");
}
