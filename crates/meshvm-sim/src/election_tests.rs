//! Elections in which single messages are delayed, which random faults do not reach. Three nodes run in lockstep.

mod overrides;

use std::time::Duration;

use meshvm_core::{
    Checkpoint, Config, Effects, Identity, Input, Log, Node, PeerMessage, RequestId, STALL_TIMEOUT, Startup, Timestamp,
};
use meshvm_protocol::{
    ClusterId, ClusterMap, Epoch, NodeId, ReplicaRecoveryState, ReplicaStatus, Request, ShardId, ShardRequest,
};

use crate::disk::{Disk, DiskImage};
use crate::membership::build_member;

/// In the order in which they campaign for the metadata shard.
const FIRST_LEADER: NodeId = NodeId(1);
const CANDIDATE: NodeId = NodeId(2);
const VOTER: NodeId = NodeId(3);
const STEP_DURATION: Duration = Duration::from_millis(5);
const STEP_COUNT_MAX: usize = 2000;

#[derive(Default)]
struct Member {
    /// `None` while the node is paused.
    node: Option<Node>,
    disk: Disk,
    is_disk_stalled: bool,
    unwritten_checkpoint: Option<Checkpoint>,
}

#[derive(Default)]
struct Cluster {
    members: [Member; 3],
    now: Duration,
    start_count: u64,
    undelivered: Vec<(NodeId, NodeId, PeerMessage)>,
}

/// The content of a message is private to the core, but not its description.
fn has_raft_message(message: &PeerMessage, kind: &str) -> bool {
    format!("{message:?}").contains(&format!("({:?}, Raft(RaftMessage {{ kind: {kind},", ShardId::METADATA))
}

impl Cluster {
    fn get_member(&mut self, id: NodeId) -> &mut Member {
        &mut self.members[id.0 as usize - 1]
    }

    fn get_replica(&self, id: NodeId) -> ReplicaStatus {
        let status = self.members[id.0 as usize - 1].node.as_ref().unwrap().get_status();
        status.replicas.into_iter().find(|replica| replica.shard == ShardId::METADATA).unwrap()
    }

    fn get_recovery_state(&self, id: NodeId) -> ReplicaRecoveryState {
        let state = self.members[id.0 as usize - 1].node.as_ref().unwrap().get_recovery_state().unwrap();
        state.replicas.into_iter().find(|replica| replica.shard == ShardId::METADATA).unwrap()
    }

    fn copy_disks(&self) -> [DiskImage; 3] {
        self.members.each_ref().map(|member| member.disk.0.borrow().image.clone())
    }

    fn restart_from_copy(&mut self, id: NodeId, images: &[DiskImage; 3]) {
        self.get_member(id).disk.0.borrow_mut().image = images[id.0 as usize - 1].clone();
        self.start_node(id);
    }

    fn is_leader(&self, id: NodeId) -> bool {
        self.get_replica(id).leader == Some(id)
    }

    fn start_node(&mut self, id: NodeId) {
        self.start_count += 1;
        let map = ClusterMap::new(ClusterId(1), (1..=3).map(build_member).collect(), Some(1)).unwrap();
        let (identity, now) = (Identity { node: id, boot_id: self.start_count, map }, Timestamp(self.now));
        let member = self.get_member(id);
        let mut startup = Startup::new(identity, Config::default(), member.disk.open_store()).unwrap();
        for (position, record) in member.disk.list_records(startup.replay_position()).unwrap() {
            startup.replay_record(position, record).unwrap();
        }
        member.node = Some(startup.finish(Box::new(member.disk.clone()), now).unwrap());
        member.is_disk_stalled = false;
    }

    fn pass_input(&mut self, id: NodeId, input: Input) {
        let now = Timestamp(self.now);
        self.get_member(id).node.iter_mut().zip([input]).for_each(|(node, input)| node.handle(now, input).unwrap());
    }

    fn step_nodes(&mut self, is_delivered: impl Fn(NodeId, NodeId, &PeerMessage) -> bool) {
        self.now += STEP_DURATION;
        for sender in [FIRST_LEADER, CANDIDATE, VOTER] {
            let (now, mut effects) = (Timestamp(self.now), Effects::default());
            let Member { node: Some(node), disk, is_disk_stalled, unwritten_checkpoint } = self.get_member(sender)
            else {
                continue;
            };
            node.step(now, &mut effects).unwrap();
            *unwritten_checkpoint = effects.checkpoint.or(unwritten_checkpoint.take());
            if !*is_disk_stalled {
                disk.sync_log(disk.end(), true);
                node.handle(now, Input::LogSynced(disk.end())).unwrap();
            }
            for (recipient, message) in effects.messages {
                if is_delivered(sender, recipient, &message) {
                    self.pass_input(recipient, Input::Message { sender, message });
                } else {
                    self.undelivered.push((sender, recipient, message));
                }
            }
        }
    }

    #[track_caller]
    fn run_until(
        &mut self,
        is_done: impl Fn(&Self) -> bool,
        is_delivered: impl Fn(NodeId, NodeId, &PeerMessage) -> bool,
    ) {
        for _ in 0..STEP_COUNT_MAX {
            if is_done(self) {
                return;
            }
            self.step_nodes(&is_delivered);
        }
        panic!("the condition does not hold after {STEP_COUNT_MAX} steps");
    }

    fn run_isolated(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        self.run_until(|cluster| cluster.now >= end_time, |_, _, _| false);
    }

    fn elect_first_leader() -> Self {
        let mut cluster = Self::default();
        for id in [FIRST_LEADER, CANDIDATE, VOTER] {
            cluster.start_node(id);
            let request = Request::Initialize { boot_id: cluster.start_count };
            cluster.pass_input(id, Input::Request { id: RequestId(1), request });
        }
        cluster.run_until(|cluster| cluster.now >= Duration::from_secs(3), |_, _, _| true);
        assert!(cluster.is_leader(FIRST_LEADER));
        cluster
    }

    /// Cuts the first leader off. Returns the vote for a candidate whose own vote is not durable, and its epoch.
    fn intercept_vote() -> (Self, Input, Epoch) {
        let mut cluster = Self::elect_first_leader();
        cluster.get_member(CANDIDATE).is_disk_stalled = true;
        let is_vote = |message: &PeerMessage| has_raft_message(message, "VoteResponse");
        cluster.run_until(
            |cluster| cluster.undelivered.last().is_some_and(|(.., message)| is_vote(message)),
            |sender, recipient, message| ![sender, recipient].contains(&FIRST_LEADER) && !is_vote(message),
        );
        let (sender, recipient, message) = cluster.undelivered.pop().unwrap();
        assert_eq!((sender, recipient), (VOTER, CANDIDATE));
        let epoch = cluster.get_replica(CANDIDATE).epoch;
        (cluster, Input::Message { sender, message }, epoch)
    }
}

#[test]
fn keepalives_prevent_an_election_until_the_stall_timeout() {
    let mut cluster = Cluster::elect_first_leader();
    let (epoch, start_time) = (cluster.get_replica(VOTER).epoch, cluster.now);
    cluster.get_member(FIRST_LEADER).node = None;
    while cluster.get_replica(VOTER).epoch == epoch && cluster.now < start_time + 2 * STALL_TIMEOUT {
        for id in [CANDIDATE, VOTER] {
            cluster.pass_input(id, Input::Message { sender: FIRST_LEADER, message: PeerMessage::create_keepalive() });
        }
        cluster.step_nodes(|_, _, _| true);
    }
    // The last heartbeat of an idle leader covers up to 200 ms more.
    assert!((cluster.now - start_time).abs_diff(STALL_TIMEOUT) < Duration::from_millis(300), "{:?}", cluster.now);
}

#[test]
fn leader_whose_disk_never_syncs_again_is_replaced_for_good() {
    let mut cluster = Cluster::elect_first_leader();
    cluster.get_member(FIRST_LEADER).is_disk_stalled = true;
    let request = Request::Shard(ShardId::METADATA, ShardRequest::GetRetention);
    cluster.pass_input(FIRST_LEADER, Input::Request { id: RequestId(2), request });
    cluster.run_until(|cluster| cluster.is_leader(CANDIDATE), |_, _, _| true);
    // The stalled node is the preferred replica, and still sends heartbeats.
    let (epoch, end_time) = (cluster.get_replica(CANDIDATE).epoch, cluster.now + 4 * STALL_TIMEOUT);
    cluster.run_until(|cluster| cluster.now >= end_time, |_, _, _| true);
    assert_eq!((cluster.is_leader(CANDIDATE), cluster.get_replica(CANDIDATE).epoch), (true, epoch));
}

#[test]
fn follower_with_a_long_timeout_replaces_an_outdated_candidate_at_once() {
    let mut cluster = Cluster::elect_first_leader();
    // Three long silences of one peer raise the voter's timeout to seconds.
    for _ in 0..3 {
        let end_time = cluster.now + Duration::from_millis(1500);
        cluster.run_until(
            |cluster| cluster.now >= end_time,
            |sender, recipient, _| (sender, recipient) != (CANDIDATE, VOTER),
        );
        cluster.run_until(|cluster| cluster.now >= end_time + Duration::from_millis(400), |_, _, _| true);
    }
    let request = Request::Shard(ShardId::METADATA, ShardRequest::GetJob { name: "job".to_owned() });
    cluster.pass_input(FIRST_LEADER, Input::Request { id: RequestId(2), request });
    cluster.run_until(
        |cluster| cluster.get_recovery_state(VOTER).last_entry > cluster.get_recovery_state(CANDIDATE).last_entry,
        |_, recipient, _| recipient != CANDIDATE,
    );
    let start_time = cluster.now;
    cluster.get_member(FIRST_LEADER).node = None;
    cluster.run_until(|cluster| cluster.is_leader(VOTER), |_, _, _| true);
    assert!(cluster.now - start_time < Duration::from_millis(700), "{:?}", cluster.now - start_time);
}

#[test]
fn vote_counts_once_the_candidate_has_synced_its_own() {
    let (mut cluster, vote, epoch) = Cluster::intercept_vote();
    cluster.pass_input(CANDIDATE, vote);
    cluster.run_isolated(4 * STEP_DURATION);
    assert!(!cluster.is_leader(CANDIDATE), "the candidate leads {epoch:?}, which its disk does not know");
    cluster.get_member(CANDIDATE).is_disk_stalled = false;
    cluster.run_isolated(4 * STEP_DURATION);
    assert!(cluster.is_leader(CANDIDATE) && cluster.get_replica(CANDIDATE).epoch == epoch);
}

#[test]
fn vote_for_an_earlier_start_elects_no_second_leader() {
    let (mut cluster, vote, epoch) = Cluster::intercept_vote();
    // No disk knows the epoch after this.
    cluster.get_member(CANDIDATE).disk.0.borrow_mut().image.drop_unsynced_records();
    cluster.get_member(VOTER).disk = Disk::default();
    [CANDIDATE, VOTER].into_iter().for_each(|id| cluster.start_node(id));
    cluster.run_isolated(Duration::from_secs(2));
    assert!(cluster.get_replica(CANDIDATE).epoch < epoch && !cluster.is_leader(FIRST_LEADER));

    // The candidate campaigns in that epoch again, and is paused before anybody hears of it.
    cluster.run_until(
        |cluster| cluster.get_replica(CANDIDATE).epoch == epoch,
        |sender, _, message| {
            !has_raft_message(message, "Vote") && (sender == CANDIDATE || !has_raft_message(message, "PreVote"))
        },
    );
    let candidate = cluster.get_member(CANDIDATE).node.take();
    cluster.run_until(|cluster| cluster.is_leader(FIRST_LEADER), |_, _, _| true);
    assert_eq!(cluster.get_replica(FIRST_LEADER).epoch, epoch);

    cluster.get_member(CANDIDATE).node = candidate;
    cluster.pass_input(CANDIDATE, vote);
    for _ in 0..4 {
        cluster.step_nodes(|_, _, _| false);
        assert!(!cluster.is_leader(CANDIDATE), "{epoch:?} has two leaders");
    }
}

/// In an earlier epoch, it would follow a leader whose entries never reach the floor.
#[test]
fn replica_adopts_the_epoch_of_a_floor_that_all_disks_have_lost() {
    let mut cluster = Cluster::elect_first_leader();
    let old_images = cluster.copy_disks();
    let (first_epoch, end_time) = (cluster.get_replica(VOTER).epoch, cluster.now + Duration::from_secs(5));
    cluster.start_node(FIRST_LEADER);
    cluster.run_until(|cluster| cluster.now >= end_time, |_, _, _| true);
    let lost_epoch = cluster.get_replica(VOTER).epoch;
    assert!(lost_epoch > first_epoch);

    // The first leader learns the voter's position before that is lost too, and reports it to the candidate.
    let end_time = cluster.now + Duration::from_millis(200);
    cluster.restart_from_copy(FIRST_LEADER, &old_images);
    cluster
        .run_until(|cluster| cluster.now >= end_time, |sender, recipient, _| ![sender, recipient].contains(&CANDIDATE));
    [CANDIDATE, VOTER].into_iter().for_each(|id| cluster.restart_from_copy(id, &old_images));
    let end_time = cluster.now + Duration::from_millis(200);
    cluster
        .run_until(|cluster| cluster.now >= end_time, |sender, recipient, _| [sender, recipient].contains(&CANDIDATE));
    let (floor_epoch, _) = cluster.get_recovery_state(CANDIDATE).floor;
    assert_eq!((floor_epoch, cluster.get_replica(CANDIDATE).epoch), (lost_epoch, lost_epoch));
}

/// Otherwise the replica would acknowledge the leader's entries up to its own commit index without having them.
#[test]
fn lost_entries_are_detected_on_a_disk_that_is_put_back_during_an_election() {
    let mut cluster = Cluster::elect_first_leader();
    let old_images = cluster.copy_disks();
    // A rejoin would detect the loss of entries that all three replicas have had.
    for request_index in 2..10 {
        let request = Request::Shard(ShardId::METADATA, ShardRequest::GetJob { name: "job".to_owned() });
        let applied_index = cluster.get_replica(VOTER).applied_index;
        cluster.pass_input(FIRST_LEADER, Input::Request { id: RequestId(request_index), request });
        cluster.run_until(
            |cluster| cluster.get_replica(VOTER).applied_index > applied_index,
            |sender, recipient, _| ![sender, recipient].contains(&CANDIDATE),
        );
    }
    let current_images = cluster.copy_disks();

    [FIRST_LEADER, CANDIDATE, VOTER].into_iter().for_each(|id| cluster.restart_from_copy(id, &old_images));
    let old_entry = cluster.get_recovery_state(CANDIDATE).last_entry;
    cluster.run_until(|cluster| cluster.get_recovery_state(CANDIDATE).last_entry > old_entry, |_, _, _| true);

    cluster.start_node(FIRST_LEADER);
    cluster.restart_from_copy(VOTER, &current_images);
    let is_detected = |cluster: &Cluster| {
        cluster.get_recovery_state(VOTER).holds_lost_entries && cluster.get_recovery_state(CANDIDATE).has_seen_loss
    };
    cluster.run_until(is_detected, |_, _, _| true);
}

/// Both histories have the same ids and the same last entry, so Raft would take the logs for equal.
#[test]
fn disk_of_another_history_is_detected_behind_an_equal_entry() {
    let mut cluster = Cluster::elect_first_leader();
    let old_images = cluster.copy_disks();
    let [(lost_images, lost_entry), (_, last_entry)] = [1, 2].map(|days| {
        [FIRST_LEADER, CANDIDATE, VOTER].into_iter().for_each(|id| cluster.restart_from_copy(id, &old_images));
        let retention = ShardRequest::SetRetention(Some(Duration::from_secs(days * 86_400)));
        for request in [retention, ShardRequest::GetRetention, ShardRequest::GetRetention] {
            let end_time = cluster.now + Duration::from_secs(3);
            cluster.run_until(|cluster| cluster.now >= end_time, |_, _, _| true);
            let request = Request::Shard(ShardId::METADATA, request);
            cluster.pass_input(FIRST_LEADER, Input::Request { id: RequestId(cluster.now.as_secs()), request });
        }
        let end_time = cluster.now + Duration::from_secs(1);
        cluster.run_until(|cluster| cluster.now >= end_time, |_, _, _| true);
        (cluster.copy_disks(), cluster.get_recovery_state(VOTER).last_entry)
    });
    assert_eq!(lost_entry, last_entry);
    cluster.restart_from_copy(VOTER, &lost_images);
    let is_detected = |cluster: &Cluster| {
        cluster.get_recovery_state(VOTER).holds_lost_entries && cluster.get_recovery_state(CANDIDATE).has_seen_loss
    };
    cluster.run_until(is_detected, |_, _, _| true);
}
