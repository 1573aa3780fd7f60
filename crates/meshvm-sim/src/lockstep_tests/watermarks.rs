//! Disks that go back in time, and the watermarks that other nodes have of them.

use meshvm_protocol::{AcceptanceOptions, AuditState, DiskAcceptance};

use super::*;
use crate::rollback_evidence::lacks_watermark;

/// Shares other shards with the three nodes of the shard that loses a write.
const OBSERVER: NodeId = JOINER;
pub(super) const FOUR_NODES: [NodeId; 4] = [FIRST_LEADER, CANDIDATE, VOTER, OBSERVER];
const ROLLED_BACK_NODES: [NodeId; 2] = [FIRST_LEADER, CANDIDATE];
const SETTLING_TIME: Duration = Duration::from_secs(4);

impl Cluster {
    pub(super) fn accept_disks(&mut self, is_forced: bool) {
        self.accept_shards(is_forced, |_| true);
    }

    fn accept_shards(&mut self, is_forced: bool, is_selected: impl Fn(ShardId) -> bool) {
        for id in FOUR_NODES {
            let Some(node) = &self.get_member(id).node else { continue };
            let mut state = node.get_recovery_state().unwrap();
            state.replicas.retain(|replica| is_selected(replica.shard));
            if let Some(acceptance) =
                DiskAcceptance::select_shards(&state, &AcceptanceOptions { is_forced, ..Default::default() })
            {
                self.pass_input(id, Input::Request { id: RequestId(1), request: Request::AcceptDisks(acceptance) });
            }
        }
    }

    pub(super) fn initialize_nodes(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        for id in nodes {
            self.start_node(id);
            let request = Request::Initialize { boot_id: self.start_count, founding: FoundingId(1) };
            self.pass_input(id, Input::Request { id: RequestId(1), request });
        }
        self.run_connected();
    }

    pub(super) fn run_connected(&mut self) {
        self.run_for(SETTLING_TIME, |_, _, _| true);
    }

    fn run_without(&mut self, node: NodeId) {
        self.run_for(SETTLING_TIME, |sender, recipient, _| ![sender, recipient].contains(&node));
    }

    /// Restarts `nodes` without their unsynced records.
    pub(super) fn cut_power(&mut self, nodes: &[NodeId]) {
        for &id in nodes {
            self.get_member(id).disk.0.borrow_mut().image.drop_unsynced_records();
            self.start_node(id);
        }
    }

    pub(super) fn get_audit(&self, shard: ShardId) -> Option<AuditState> {
        let leader = self.members[self.find_leader(shard).unwrap().0 as usize - 1].node.as_ref().unwrap();
        leader.get_recovery_state().unwrap().replicas.iter().find(|replica| replica.shard == shard).unwrap().audit
    }

    #[track_caller]
    pub(super) fn assert_all_shards_serve(&self) {
        assert_eq!(self.build_map().all_shards().find_map(|shard| self.get_audit(shard)), None);
    }

    fn import_records(&mut self, shard: ShardId, record_count: i64) {
        let partition = self.find_partition(shard);
        (0..record_count).for_each(|index| self.import_record(&partition, &index.to_string(), index));
    }
}

pub(super) fn start_four_nodes() -> Cluster {
    start_four_nodes_with_shards(4)
}

pub(super) fn start_four_nodes_with_shards(data_shard_count: u32) -> Cluster {
    let mut cluster = Cluster { data_shard_count, other_founders: vec![build_member(4)], ..Cluster::default() };
    cluster.initialize_nodes(FOUR_NODES);
    cluster
}

/// Returns four nodes of which `VOTER` is down, and a data shard of the first three.
fn start_without_voter() -> (Cluster, ShardId) {
    let mut cluster = start_four_nodes();
    let map = cluster.build_map();
    let shard = map.data_shards().find(|&shard| !map.get_replicas(shard).contains(&OBSERVER)).unwrap();
    cluster.get_member(VOTER).node = None;
    cluster.run_connected();
    (cluster, shard)
}

/// The shard commits an import while `VOTER` is down, and then loses it. `OBSERVER` hears nothing of that time unless
/// `is_observed`.
fn lose_import(is_observed: bool) -> (Cluster, ShardId) {
    let (mut cluster, shard) = start_without_voter();
    let images = cluster.copy_disks();
    let observer = cluster.get_member(OBSERVER).node.take_if(|_| !is_observed);
    cluster.import_records(shard, 1);
    cluster.run_for(Duration::from_secs(2), |_, _, _| true);
    cluster.get_member(OBSERVER).node = observer.or(cluster.get_member(OBSERVER).node.take());
    ROLLED_BACK_NODES.into_iter().for_each(|id| cluster.restart_from_copy(id, &images));
    cluster.start_node(VOTER);
    (cluster, shard)
}

#[test]
fn watermarks_from_other_shards_expose_two_old_disks() {
    let (mut cluster, shard) = lose_import(true);
    cluster.run_connected();
    cluster.accept_disks(false);
    assert_eq!(cluster.get_audit(shard), Some(AuditState::RolledBack));
    cluster.accept_disks(true);
    cluster.run_connected();
    cluster.cut_power(&FOUR_NODES);
    cluster.run_connected();
    cluster.assert_all_shards_serve();
}

/// The contract: these disks equal those after a power cut at the time of the copies.
#[test]
fn rollback_is_silent_if_no_other_node_has_heard_of_a_lost_position() {
    let (mut cluster, _) = lose_import(false);
    cluster.run_connected();
    cluster.assert_all_shards_serve();
}

/// Like `lose_import`, but `OBSERVER` hears only from `FIRST_LEADER`. The link to `CANDIDATE` stays cut.
fn lose_import_with_one_observed_disk() -> (Cluster, ShardId) {
    let (mut cluster, shard) = start_without_voter();
    cluster.cut_link = Some([CANDIDATE, OBSERVER]);
    cluster.run_connected();
    let images = cluster.copy_disks();
    cluster.import_records(shard, 1);
    cluster.run_connected();
    ROLLED_BACK_NODES.into_iter().for_each(|id| cluster.restart_from_copy(id, &images));
    cluster.start_node(VOTER);
    (cluster, shard)
}

#[test]
fn peer_of_one_old_disk_exposes_both() {
    let (mut cluster, shard) = lose_import_with_one_observed_disk();
    cluster.cut_link = None;
    cluster.cut_power(&[OBSERVER]);
    cluster.run_connected();
    assert_eq!(cluster.get_audit(shard), Some(AuditState::RolledBack));
}

/// An audit may end without the observer's answer, if the rejoined node has answered for their shards.
#[test]
fn rejoin_returns_the_watermarks_that_the_old_disk_has_relayed() {
    let (mut cluster, _) = lose_import_with_one_observed_disk();
    cluster.run_for(SETTLING_TIME, |_, _, message| message.kind() != "audit");
    let [witness, old_node] = [0, 1].map(|index| cluster.members[index].node.as_ref().unwrap());
    assert!(lacks_watermark(old_node, witness));
}

/// The contract: a position that was lost before the import says nothing about it. Without the import, this is one old
/// disk beside two restarts, and no node can tell the two runs apart.
#[test]
fn rollback_is_silent_if_only_an_earlier_position_of_one_disk_was_observed() {
    for record_count in [0, 1] {
        let (mut cluster, shard) = start_without_voter();
        let images = cluster.copy_disks();
        let candidate = cluster.get_member(CANDIDATE).node.take();
        cluster.run_connected();
        let map = cluster.build_map();
        let is_other_shard = |&shard: &ShardId| !map.get_replicas(shard).contains(&CANDIDATE);
        cluster.import_records(map.data_shards().find(is_other_shard).unwrap(), 1);
        cluster.run_connected();
        let observer = cluster.get_member(OBSERVER).node.take();
        cluster.get_member(CANDIDATE).node = candidate;
        cluster.run_connected();
        cluster.import_records(shard, record_count);
        cluster.get_member(OBSERVER).node = observer;
        ROLLED_BACK_NODES.into_iter().for_each(|id| cluster.restart_from_copy(id, &images));
        let [old_node, witness] = [0, 3].map(|index| cluster.members[index].node.as_ref().unwrap());
        assert!(lacks_watermark(old_node, witness));
        cluster.start_node(VOTER);
        (0..2).for_each(|_| cluster.run_connected());
        cluster.assert_all_shards_serve();
    }
}

/// Before the observer is heard, the old disks rejoin a shard, write beyond their lost positions, and restart.
#[test]
fn watermarks_outlast_a_power_cut_and_later_processes_of_the_old_disks() {
    for has_checkpoint in [false, true] {
        let (mut cluster, shard) = lose_import(true);
        if has_checkpoint {
            cluster.pass_input(OBSERVER, Input::Request { id: RequestId(1), request: Request::CompactStore });
        }
        for _ in 0..4 {
            cluster.run_without(OBSERVER);
            cluster.write_checkpoints(&[OBSERVER]);
            cluster.cut_power(&FOUR_NODES);
        }
        cluster.run_without(OBSERVER);
        cluster.run_connected();
        assert_eq!(cluster.get_audit(shard), Some(AuditState::RolledBack), "has_checkpoint={has_checkpoint}");
    }
}

#[test]
fn shard_that_is_accepted_does_not_erase_the_evidence_for_another() {
    let (mut cluster, shard) = lose_import(true);
    cluster.run_connected();
    cluster.accept_shards(true, |other| other != shard);
    cluster.run_connected();
    cluster.cut_power(&FOUR_NODES);
    cluster.run_connected();
    assert_eq!(cluster.get_audit(shard), Some(AuditState::RolledBack));
}

#[test]
fn old_disks_remember_the_verdict_after_the_evidence_is_lost() {
    let (mut cluster, shard) = lose_import(true);
    cluster.run_connected();
    cluster.get_member(OBSERVER).disk = Disk::default();
    cluster.start_node(OBSERVER);
    cluster.run_connected();
    cluster.cut_power(&FOUR_NODES);
    cluster.run_connected();
    assert_eq!(cluster.get_audit(shard), Some(AuditState::RolledBack));
}

#[test]
fn third_replica_exposes_two_old_disks_although_it_answers_no_audit() {
    let mut cluster = Cluster::elect_first_leader();
    let images = cluster.copy_disks();
    ROLLED_BACK_NODES.into_iter().for_each(|id| cluster.start_node(id));
    let has_text = |message: &PeerMessage, text| format!("{message:?}").contains(text);
    let is_campaign = |message: &PeerMessage| has_text(message, "kind: PreVote,");
    // No entry reaches the voter, so only its watermarks show the rollback.
    cluster.run_for(SETTLING_TIME, |sender, recipient, message| {
        !(recipient == VOTER && has_text(message, "kind: Append,") || sender == VOTER && is_campaign(message))
    });
    ROLLED_BACK_NODES.into_iter().for_each(|id| cluster.restart_from_copy(id, &images));
    cluster.run_for(SETTLING_TIME, |sender, _, message| {
        sender != VOTER || !(has_text(message, "AuditResponse") || is_campaign(message))
    });
    assert_eq!(cluster.get_audit(ShardId::METADATA), Some(AuditState::RolledBack));
}

#[test]
fn voter_that_fails_after_its_rejoin_is_judged_by_its_timeline() {
    for is_rolled_back in [false, true] {
        let (mut cluster, shard) = lose_import(true);
        if !is_rolled_back {
            // The operator has accepted the loss, and a later one concerns only the first leader.
            cluster.run_connected();
            cluster.accept_disks(true);
            cluster.run_connected();
            cluster.get_member(FIRST_LEADER).disk = Disk::default();
            ALL_NODES.into_iter().for_each(|id| cluster.start_node(id));
        }
        cluster.run_for(SETTLING_TIME, |_, _, message| message.kind() != "audit");
        cluster.get_member(CANDIDATE).node = None;
        (0..2).for_each(|_| cluster.run_connected());
        assert_eq!(cluster.get_audit(shard), is_rolled_back.then_some(AuditState::RolledBack));
    }
}

/// Nothing but the watermark shows the old disk, and no shard is on other disks.
#[test]
fn old_disk_beside_a_restart_needs_the_operator_on_three_nodes() {
    let mut cluster = Cluster::elect_first_leader();
    let images = cluster.copy_disks();
    cluster.start_node(VOTER);
    cluster.run_connected();
    cluster.restart_from_copy(VOTER, &images);
    cluster.start_node(CANDIDATE);
    cluster.run_connected();
    assert_eq!(cluster.get_audit(ShardId(1)), Some(AuditState::AwaitingOperator));
}

#[test]
fn disk_that_goes_back_alone_in_an_unconfirmed_shard_needs_no_operator() {
    let mut cluster = Cluster::elect_first_leader();
    let images = cluster.copy_disks();
    cluster.cut_power(&ALL_NODES);
    cluster.run_for(SETTLING_TIME, |_, _, message| message.kind() != "audit");
    cluster.restart_from_copy(VOTER, &images);
    cluster.run_for(SETTLING_TIME, |_, _, message| message.kind() != "audit");
    cluster.run_connected();
    cluster.assert_all_shards_serve();
}

#[test]
fn power_cut_after_two_rebuilds_needs_no_operator() {
    let mut cluster = Cluster::elect_first_leader();
    cluster.import_records(ShardId(1), 3);
    for id in ROLLED_BACK_NODES {
        cluster.run_connected();
        cluster.get_member(id).disk = Disk::default();
        cluster.start_node(id);
    }
    cluster.run_connected();
    cluster.cut_power(&ALL_NODES);
    cluster.run_connected();
    cluster.assert_all_shards_serve();
}

#[test]
fn power_cut_that_drops_unsynced_records_needs_no_operator() {
    // With a restart, the unsynced records include the first of the process.
    for has_restarted in [false, true] {
        let mut cluster = Cluster::elect_first_leader();
        if has_restarted {
            cluster.start_node(VOTER);
        }
        cluster.get_member(VOTER).is_disk_stalled = true;
        cluster.run_connected();
        cluster.import_records(ShardId(1), 1);
        cluster.run_connected();
        cluster.cut_power(&ALL_NODES);
        cluster.run_connected();
        cluster.assert_all_shards_serve();
    }
}

#[test]
fn idle_nodes_stop_logging_watermarks() {
    let mut cluster = Cluster::elect_first_leader();
    cluster.import_records(ShardId(1), 1);
    cluster.run_connected();
    let list_log_ends = |cluster: &Cluster| cluster.members.each_ref().map(|member| member.disk.end());
    let log_ends = list_log_ends(&cluster);
    cluster.run_connected();
    assert_eq!(list_log_ends(&cluster), log_ends);
}
