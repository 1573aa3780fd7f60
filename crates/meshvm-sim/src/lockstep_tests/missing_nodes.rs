//! A power cut after which the fourth of four nodes is missing.

use std::cell::Cell;

use meshvm_protocol::{AcceptanceOptions, AuditState, DiskAcceptance, JobNumber, JobRequest};

use super::lost_disks::{create_job, recover_running_nodes};
use super::watermarks::{FOUR_NODES, start_four_nodes, start_four_nodes_with_shards};
use super::*;

const MISSING_NODE: NodeId = JOINER;
/// Of four data shards, this one is on nodes 1 to 3, like the metadata shard.
const COMPLETE_SHARD: ShardId = ShardId(4);
/// The missing node leads it, and nodes 1 and 2 follow.
const STALLED_SHARD: ShardId = ShardId(3);
/// Longer than the default `stall_delay`.
const STALL_DURATION: Duration = Duration::from_secs(8);

fn contains_text(message: &PeerMessage, text: &str) -> bool {
    format!("{message:?}").contains(text)
}

fn is_append(message: &PeerMessage, shard: ShardId) -> bool {
    contains_text(message, &format!("({shard:?}, Raft(RaftMessage {{ kind: Append,"))
}

fn is_offer(message: &PeerMessage, destination: ShardId) -> bool {
    ["Offer", "Probe"].iter().any(|kind| contains_text(message, &format!("Custody({destination:?}, {kind}")))
}

impl Cluster {
    fn launch_hop(
        &mut self,
        [home, destination]: [ShardId; 2],
        is_delivered: impl Fn(NodeId, NodeId, &PeerMessage) -> bool,
    ) {
        let source = "from meshvm import add, hop\ndef main(name):\n    hop(name)\n    add('k', 'n', 1)\n";
        let launch = self.build_launch(home, source, &self.find_partition(destination).into());
        self.call_shard_with_filter(home, launch, &is_delivered);
        self.run_for(10 * STEP_DURATION, is_delivered);
    }

    /// Restarts nodes 1 to 3, of which `old_nodes` start from `images`. Returns the process of the missing node.
    /// Its shards serve as in a larger cluster whose other nodes have no evidence.
    pub(super) fn restart_without_node(&mut self, old_nodes: &[NodeId], images: &[DiskImage; 3]) -> Option<Node> {
        self.config.outside_peer_count_min = 0;
        let process = self.get_member(MISSING_NODE).node.take();
        for id in ALL_NODES {
            if old_nodes.contains(&id) { self.restart_from_copy(id, images) } else { self.cut_power(&[id]) }
        }
        self.run_for(STALL_DURATION, |_, _, _| true);
        process
    }

    pub(super) fn list_serving_shards(&self) -> Vec<ShardId> {
        let replicas =
            self.members.iter().filter_map(|member| member.node.as_ref()).flat_map(Node::iter_applied_entries);
        let mut shards = Vec::from_iter(replicas.filter(|&(.., is_serving)| is_serving).map(|(shard, ..)| shard));
        shards.sort();
        shards
    }

    /// Resumes `process`, which still leads the stalled shard, until it has logged a launch of each of `jobs` in one entry.
    fn launch_at_paused_leader(&mut self, process: Option<Node>, jobs: &[JobNumber]) {
        self.get_member(MISSING_NODE).node = process;
        let get_last_index = |cluster: &Self| {
            let state =
                cluster.members[MISSING_NODE.0 as usize - 1].node.as_ref().unwrap().get_recovery_state().unwrap();
            state.replicas.iter().find(|replica| replica.shard == STALLED_SHARD).unwrap().last_entry.1
        };
        let last_index = get_last_index(self);
        for &job in jobs {
            let mut launch = self.build_launch(STALLED_SHARD, "def main(value): pass", &1.into());
            let ShardRequest::Jobs(JobRequest::Launch { job: launched_job, launches, .. }) = &mut launch else {
                unreachable!()
            };
            let mut ids = (0..).map(|index| format!("i{index}"));
            launches[0].program_id = ids.find(|id| self.build_map().locate_program(job, id) == STALLED_SHARD).unwrap();
            *launched_job = job;
            self.pass_input(
                MISSING_NODE,
                Input::Request { id: RequestId(job.0), request: Request::Shard(STALLED_SHARD, launch) },
            );
        }
        self.run_until(
            |cluster| get_last_index(cluster) > last_index,
            |sender, recipient, _| ![sender, recipient].contains(&MISSING_NODE),
        );
    }

    #[track_caller]
    fn assert_metadata_shard_is_contradicted(&self, ending: &str) {
        let mut states = ALL_NODES.iter().map(|id| self.get_shard_replica(*id, ShardId::METADATA).problem);
        assert!(states.any(|problem| problem == Some(AuditState::Contradicted.to_string())), "after the {ending}");
        assert!(!self.list_serving_shards().contains(&ShardId::METADATA), "after the {ending}");
    }

    fn accept_missing_node(&mut self) {
        self.accept_missing_node_in(|_| true);
    }

    fn accept_missing_node_in(&mut self, is_selected: impl Fn(ShardId) -> bool) {
        let options = AcceptanceOptions { absent_nodes: [MISSING_NODE].into(), ..Default::default() };
        for id in ALL_NODES {
            let mut state = self.get_member(id).node.as_ref().unwrap().get_recovery_state().unwrap();
            state.replicas.retain(|replica| is_selected(replica.shard));
            if !state.replicas.is_empty() {
                let request = Request::AcceptDisks(DiskAcceptance::select_shards(&state, &options).unwrap());
                self.pass_input(id, Input::Request { id: RequestId(1), request });
            }
        }
    }
}

/// A paused leader would log an offer, which would later look like evidence of a lost transfer.
#[test]
fn shards_with_all_their_disks_serve_and_keep_their_transfers_for_the_stalled_ones() {
    for ending in ["restart", "resumption", "acceptance"] {
        let mut cluster = start_four_nodes();
        create_job(&mut cluster, "job");
        let process = cluster.restart_without_node(&[], &Default::default());
        assert_eq!(cluster.list_serving_shards(), [ShardId::METADATA, COMPLETE_SHARD]);
        create_job(&mut cluster, "later");
        let assert_no_offer = |_, _, message: &PeerMessage| {
            assert!(!is_offer(message, STALLED_SHARD), "{message:?} precedes the comparison");
            true
        };
        cluster.launch_hop([COMPLETE_SHARD, STALLED_SHARD], assert_no_offer);
        cluster.run_for(Duration::from_secs(2), assert_no_offer);
        // The second confirmation must keep the sequence number of the first.
        cluster.cut_power(&ALL_NODES);
        cluster.run_for(STALL_DURATION, assert_no_offer);
        assert_eq!(cluster.list_serving_shards(), [ShardId::METADATA, COMPLETE_SHARD]);

        match ending {
            "restart" => cluster.cut_power(&[MISSING_NODE]),
            "resumption" => cluster.get_member(MISSING_NODE).node = process,
            _ => cluster.accept_missing_node(),
        }
        cluster.run_until_result_count(1);
        cluster.run_connected();
        assert_eq!(
            cluster.list_serving_shards(),
            Vec::from_iter(cluster.build_map().all_shards()),
            "after the {ending}"
        );
        assert_eq!(cluster.sum_counter("regressions_detected"), 0, "after the {ending}");
    }
}

#[test]
fn old_disks_do_not_serve_while_their_only_outside_peer_is_missing() {
    let mut cluster = start_four_nodes();
    let images = cluster.copy_disks();
    create_job(&mut cluster, "job");
    cluster.run_connected();
    let process = cluster.get_member(MISSING_NODE).node.take();
    ALL_NODES.into_iter().for_each(|id| cluster.restart_from_copy(id, &images));
    cluster.run_for(STALL_DURATION, |_, _, _| true);
    assert_eq!(cluster.list_serving_shards(), []);
    cluster.get_member(MISSING_NODE).node = process;
    cluster.run_connected();
    assert_eq!(cluster.get_audit(ShardId::METADATA), Some(AuditState::RolledBack));
}

/// With one data shard, node 5 has no replica. It may have one through a move that the other disks have lost.
#[test]
fn no_shard_serves_while_a_second_member_is_silent() {
    const SPARE_NODE: NodeId = NodeId(5);
    let other_founders = vec![build_member(4), build_member(5)];
    let mut cluster = Cluster { data_shard_count: 1, other_founders, ..Cluster::default() };
    cluster.initialize_nodes(FOUR_NODES.into_iter().chain([SPARE_NODE]));
    cluster.get_member(SPARE_NODE).node = None;
    cluster.restart_without_node(&[], &Default::default());
    assert_eq!(cluster.list_serving_shards(), []);
    cluster.cut_power(&[SPARE_NODE]);
    cluster.run_connected();
    assert_eq!(cluster.list_serving_shards(), [ShardId::METADATA]);
}

/// The contract: the three running nodes are as after a power cut at the time of the copies.
#[test]
fn transfer_that_only_the_missing_disk_has_stalls_its_source_once_that_disk_returns() {
    let mut cluster = start_four_nodes();
    let images = cluster.copy_disks();
    cluster.launch_hop([COMPLETE_SHARD, STALLED_SHARD], |_, _, message| !is_append(message, STALLED_SHARD));
    cluster.restart_without_node(&ALL_NODES, &images);
    assert_eq!(cluster.list_serving_shards(), [ShardId::METADATA, COMPLETE_SHARD]);
    // This takes the sequence number of the lost transfer, which must survive another confirmation.
    cluster.launch_hop([COMPLETE_SHARD, STALLED_SHARD], |_, _, _| true);
    cluster.restart_without_node(&[], &images);
    cluster.cut_power(&[MISSING_NODE]);
    cluster.run_for(STALL_DURATION, |_, _, _| true);
    let state = cluster.get_member(FIRST_LEADER).node.as_ref().unwrap().get_recovery_state().unwrap();
    let replica = state.replicas.iter().find(|replica| replica.shard == COMPLETE_SHARD).unwrap();
    assert_eq!((replica.audit, cluster.list_serving_shards()), (Some(AuditState::Contradicted), Vec::new()));
}

#[test]
fn later_jobs_and_maps_are_no_evidence_of_a_loss() {
    let mut cluster = start_four_nodes();
    create_job(&mut cluster, "earlier");
    cluster.launch_hop([STALLED_SHARD, COMPLETE_SHARD], |_, _, _| true);
    cluster.create_token(0);
    cluster.run_connected();
    let process = cluster.restart_without_node(&[], &Default::default());
    let job = create_job(&mut cluster, "first");
    cluster.create_token(1);
    cluster.restart_without_node(&[], &Default::default());
    create_job(&mut cluster, "second");
    cluster.create_token(2);
    cluster.launch_at_paused_leader(process, &[job]);
    for nodes in [&[MISSING_NODE][..], &FOUR_NODES] {
        cluster.cut_power(nodes);
        cluster.run_for(STALL_DURATION, |_, _, _| true);
        cluster.assert_all_shards_serve();
        assert_eq!(cluster.sum_counter("regressions_detected"), 0);
    }
    assert_eq!(cluster.get_map().skipped_versions.len(), 2);
}

#[test]
fn later_job_does_not_hide_a_lost_one_that_only_the_missing_node_knows() {
    for ending in ["restart", "launch at the paused leader"] {
        let mut cluster = start_four_nodes();
        let images = cluster.copy_disks();
        let lost_job = create_job(&mut cluster, "lost");
        if ending == "restart" {
            cluster.launch_hop([STALLED_SHARD, STALLED_SHARD], |_, _, _| true);
        }
        let process = cluster.restart_without_node(&ALL_NODES, &images);
        let job = create_job(&mut cluster, "first");
        // The first skip must outlast another confirmation and skip.
        cluster.restart_without_node(&[], &images);
        create_job(&mut cluster, "second");
        if ending != "restart" {
            cluster.launch_at_paused_leader(process, &[lost_job, job]);
        }
        cluster.cut_power(&[MISSING_NODE]);
        // The stalled shard applies its whole log before it answers.
        cluster.run_for(STALL_DURATION / 2, |_, _, message| message.kind() != "audit");
        cluster.run_for(STALL_DURATION, |_, _, _| true);
        cluster.assert_metadata_shard_is_contradicted(ending);
    }
}

#[test]
fn later_map_does_not_hide_a_lost_one_that_only_the_missing_node_has() {
    for ending in ["restart", "replay of the later map", "checkpoint of the later map", "acceptance"] {
        let mut cluster = start_four_nodes();
        let images = cluster.copy_disks();
        cluster.create_token(0);
        let get_missing_version =
            |cluster: &Cluster| cluster.members[MISSING_NODE.0 as usize - 1].node.as_ref().unwrap().map().version;
        cluster.run_until(|cluster| get_missing_version(cluster) == 1, |_, _, _| true);
        cluster.run_for(2 * STEP_DURATION, |_, _, _| true);
        cluster.restart_without_node(&ALL_NODES, &images);
        cluster.create_token(1);
        cluster.create_token(2);
        // The audit alone, or else the node's own report, must show the loss.
        let is_audited = ending != "acceptance";
        if !is_audited {
            cluster.accept_missing_node();
            cluster.run_for(STALL_DURATION, |_, _, _| true);
            cluster.assert_all_shards_serve();
        } else if ending != "restart" {
            cluster.cut_power(&[MISSING_NODE]);
            let is_delivered = |sender, recipient, message: &PeerMessage| {
                sender != MISSING_NODE && (recipient != MISSING_NODE || message.kind() == "membership")
            };
            cluster.run_until(|cluster| get_missing_version(cluster) > 1, is_delivered);
            if ending == "checkpoint of the later map" {
                cluster.pass_input(MISSING_NODE, Input::Request { id: RequestId(1), request: Request::CompactStore });
            }
            cluster.run_for(4 * STEP_DURATION, is_delivered);
            cluster.write_checkpoints(&[MISSING_NODE]);
        }
        cluster.cut_power(&[MISSING_NODE]);
        cluster.run_for(STALL_DURATION, |_, _, message| !(is_audited && contains_text(message, "LostMap")));
        cluster.assert_metadata_shard_is_contradicted(ending);

        recover_running_nodes(&mut cluster);
        cluster.cut_power(&FOUR_NODES);
        cluster.run_for(STALL_DURATION, |_, _, _| true);
        cluster.assert_all_shards_serve();
    }
}

#[test]
fn unapplied_entry_of_a_stalled_shard_contradicts_its_source() {
    let mut cluster = start_four_nodes();
    create_job(&mut cluster, "job");
    cluster.run_connected();
    let images = cluster.copy_disks();
    // Node 2 lacks the launch. It logs the stop that consumes the transfer, which does not commit.
    cluster.launch_hop([COMPLETE_SHARD, STALLED_SHARD], |sender, recipient, message| {
        !(recipient == MISSING_NODE && message.kind() == "consensus"
            || sender == FIRST_LEADER && recipient == CANDIDATE)
    });
    cluster.restart_without_node(&[FIRST_LEADER, VOTER], &images);
    assert_eq!(
        cluster.get_shard_replica(CANDIDATE, COMPLETE_SHARD).problem,
        Some(AuditState::Contradicted.to_string())
    );
}

/// Only the rollback of the stalled shard has evidence, but the other shards have the same disks.
#[test]
fn no_shard_serves_if_another_contradicts_both_replicas_of_a_stalled_one() {
    let mut cluster = start_four_nodes();
    create_job(&mut cluster, "job");
    cluster.run_connected();
    let images = cluster.copy_disks();
    // The power cut comes before node 3 has logged a watermark that the copies lack.
    cluster.launch_hop([STALLED_SHARD, COMPLETE_SHARD], |_, _, _| true);
    cluster.restart_without_node(&[FIRST_LEADER, CANDIDATE], &images);
    assert_eq!(cluster.list_serving_shards(), []);
    let expected = AuditState::AwaitingShards { first_shard: STALLED_SHARD, shard_count: 1 };
    assert_eq!(cluster.get_audit(COMPLETE_SHARD), Some(expected));
}

/// With one data shard, node 1 has only the metadata shard, and the missing node only the other.
#[test]
fn watermarks_of_the_missing_node_stall_a_shard_once_it_returns() {
    let mut cluster = start_four_nodes_with_shards(1);
    let images = cluster.copy_disks();
    create_job(&mut cluster, "job");
    cluster.run_connected();
    let process = cluster.restart_without_node(&ALL_NODES, &images).unwrap();
    assert_eq!(cluster.list_serving_shards(), [ShardId::METADATA]);
    let node = cluster.get_member(FIRST_LEADER).node.as_ref().unwrap();
    assert!(node.lacks_watermark(&process), "node 1 has superseded the evidence");
    cluster.cut_power(&[MISSING_NODE]);
    cluster.run_connected();
    assert_eq!(cluster.get_audit(ShardId::METADATA), Some(AuditState::RolledBack));

    cluster.accept_disks(true);
    cluster.run_connected();
    cluster.assert_all_shards_serve();
}

#[test]
fn stalled_shard_serves_only_after_the_others_have_heard_its_leader() {
    let mut cluster = start_four_nodes_with_shards(1);
    cluster.restart_without_node(&[], &Default::default());
    assert_eq!(cluster.find_leader(ShardId::METADATA), Some(FIRST_LEADER));
    cluster.cut_power(&[MISSING_NODE]);
    cluster.run_for(STALL_DURATION, |_, recipient, message| {
        recipient != FIRST_LEADER || !contains_text(message, "AuditResponse")
    });
    assert!(!cluster.list_serving_shards().contains(&ShardId(1)));
    cluster.run_connected();
    cluster.assert_all_shards_serve();
}

/// The round of the resumed shard lacks a leader itself, so it accepts provisional witnesses.
#[test]
fn resumed_shard_waits_for_the_others_to_hear_its_leader_while_further_shards_are_stalled() {
    const RESUMED_SHARD: ShardId = ShardId(1);
    let mut cluster = start_four_nodes();
    cluster.restart_without_node(&[], &Default::default());
    assert_eq!(cluster.find_leader(ShardId::METADATA), Some(FIRST_LEADER));
    cluster.accept_missing_node_in(|shard| shard == RESUMED_SHARD);
    cluster.run_for(STALL_DURATION, |_, recipient, message| {
        recipient != FIRST_LEADER || !contains_text(message, "AuditResponse")
    });
    assert!(cluster.find_leader(RESUMED_SHARD).is_some() && !cluster.list_serving_shards().contains(&RESUMED_SHARD));
    cluster.run_connected();
    assert_eq!(cluster.list_serving_shards(), [ShardId::METADATA, RESUMED_SHARD, COMPLETE_SHARD]);
}

#[test]
fn stalled_shard_is_no_intact_witness_for_a_shard_with_an_empty_disk() {
    let mut cluster = start_four_nodes_with_shards(1);
    cluster.restart_without_node(&[FIRST_LEADER], &Default::default());
    assert_eq!(cluster.list_serving_shards(), []);
    cluster.cut_power(&[MISSING_NODE]);
    cluster.run_connected();
    cluster.assert_all_shards_serve();
}

#[test]
fn old_disk_does_not_answer_for_a_stalled_shard() {
    let mut cluster = start_four_nodes_with_shards(1);
    let images = cluster.copy_disks();
    create_job(&mut cluster, "job");
    cluster.run_connected();
    cluster.restart_without_node(&[CANDIDATE], &images);
    let answering_nodes = FOUR_NODES.map(|_| Cell::new(false));
    cluster.run_for(Duration::from_secs(1), |sender, _, message| {
        answering_nodes[sender.0 as usize - 1]
            .update(|has_answered| has_answered || contains_text(message, "stall: Some"));
        true
    });
    assert_eq!(answering_nodes.map(Cell::into_inner), [false, false, true, false]);
}
