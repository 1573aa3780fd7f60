//! A power cut after which the fourth of four nodes is missing.

use meshvm_protocol::{AcceptanceOptions, AuditState, DiskAcceptance};

use super::lost_disks::create_job;
use super::watermarks::{FOUR_NODES, start_four_nodes};
use super::*;

const MISSING_NODE: NodeId = JOINER;
/// Of four data shards, this one is on nodes 1 to 3, like the metadata shard.
const COMPLETE_SHARD: ShardId = ShardId(4);
/// The missing node leads it, and nodes 1 and 2 follow.
const STALLED_SHARD: ShardId = ShardId(3);
const STALL_DURATION: Duration = Duration::from_secs(8);

fn contains_text(message: &PeerMessage, text: &str) -> bool {
    format!("{message:?}").contains(text)
}

fn is_append(message: &PeerMessage, shard: ShardId) -> bool {
    contains_text(message, &format!("({shard:?}, Raft(RaftMessage {{ kind: Append,"))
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
    fn restart_without_node(&mut self, old_nodes: &[NodeId], images: &[DiskImage; 3]) -> Option<Node> {
        let process = self.get_member(MISSING_NODE).node.take();
        for id in ALL_NODES {
            if old_nodes.contains(&id) { self.restart_from_copy(id, images) } else { self.cut_power(&[id]) }
        }
        self.run_for(STALL_DURATION, |_, _, _| true);
        process
    }

    fn list_serving_shards(&self) -> Vec<ShardId> {
        let replicas =
            self.members.iter().filter_map(|member| member.node.as_ref()).flat_map(Node::iter_applied_entries);
        let mut shards = Vec::from_iter(replicas.filter(|&(.., is_serving)| is_serving).map(|(shard, ..)| shard));
        shards.sort();
        shards
    }

    /// Leaves the logs of the shards without the missing node as cluster version 4 did.
    fn defer_comparisons(&mut self) {
        for shard in [ShardId::METADATA, COMPLETE_SHARD] {
            let leader = self.find_leader(shard).unwrap();
            self.get_member(leader).node.as_mut().unwrap().defer_comparisons(shard, [STALLED_SHARD].into());
        }
        self.run_connected();
    }

    fn end_absence(&mut self, ending: &str, process: Option<Node>) {
        match ending {
            "restart" => self.cut_power(&[MISSING_NODE]),
            "resumption" => self.get_member(MISSING_NODE).node = process,
            _ => self.accept_missing_node(),
        }
        self.run_for(STALL_DURATION, |_, _, _| true);
    }

    fn accept_missing_node(&mut self) {
        let options = AcceptanceOptions { absent_nodes: [MISSING_NODE].into(), ..Default::default() };
        for id in ALL_NODES {
            let state = self.get_member(id).node.as_ref().unwrap().get_recovery_state().unwrap();
            let request = Request::AcceptDisks(DiskAcceptance::select_shards(&state, &options).unwrap());
            self.pass_input(id, Input::Request { id: RequestId(1), request });
        }
    }
}

const ENDINGS: [&str; 3] = ["restart", "resumption", "acceptance"];

#[test]
fn no_shard_serves_until_the_missing_node_returns_or_is_declared_gone() {
    for ending in ENDINGS {
        let mut cluster = start_four_nodes();
        let process = cluster.restart_without_node(&[], &Default::default());
        assert_eq!(cluster.list_serving_shards(), []);
        cluster.end_absence(ending, process);
        assert_eq!(cluster.list_serving_shards(), Vec::from_iter(cluster.build_map().all_shards()), "{ending}");
        assert_eq!(cluster.sum_counter("regressions_detected"), 0, "{ending}");
    }
}

/// Node 5 answers, but its disk is as old as those of the metadata shard.
#[test]
fn old_disks_do_not_serve_while_the_only_node_with_evidence_is_missing() {
    const FIFTH_NODE: NodeId = NodeId(5);
    let other_founders = vec![build_member(4), build_member(5)];
    let mut cluster = Cluster { data_shard_count: 4, other_founders, ..Cluster::default() };
    cluster.initialize_nodes(FOUR_NODES.into_iter().chain([FIFTH_NODE]));
    let (images, fifth_image) = (cluster.copy_disks(), cluster.get_member(FIFTH_NODE).disk.0.borrow().image.clone());
    create_job(&mut cluster, "job");
    cluster.run_connected();
    cluster.get_member(FIFTH_NODE).disk.0.borrow_mut().image = fifth_image;
    cluster.cut_power(&[FIFTH_NODE]);
    let process = cluster.restart_without_node(&ALL_NODES, &images);
    assert_eq!(cluster.list_serving_shards(), []);
    cluster.end_absence("resumption", process);
    assert_eq!(cluster.get_audit(ShardId::METADATA), Some(AuditState::RolledBack));
}

#[test]
fn deferred_comparison_of_version_4_stalls_its_shard_until_the_node_returns() {
    for ending in ENDINGS {
        let mut cluster = start_four_nodes();
        let process = cluster.restart_without_node(&[], &Default::default());
        cluster.defer_comparisons();
        assert_eq!(cluster.list_serving_shards(), []);
        cluster.end_absence(ending, process);
        assert_eq!(cluster.list_serving_shards(), Vec::from_iter(cluster.build_map().all_shards()), "{ending}");
        cluster.launch_hop([COMPLETE_SHARD, STALLED_SHARD], |_, _, _| true);
        cluster.run_until_result_count(1);
    }
}

#[test]
fn deferred_comparison_of_version_4_finds_a_transfer_that_only_the_missing_disk_has() {
    let mut cluster = start_four_nodes();
    let images = cluster.copy_disks();
    cluster.launch_hop([COMPLETE_SHARD, STALLED_SHARD], |_, _, message| !is_append(message, STALLED_SHARD));
    cluster.restart_without_node(&ALL_NODES, &images);
    cluster.defer_comparisons();
    cluster.end_absence("restart", None);
    let state = cluster.get_member(FIRST_LEADER).node.as_ref().unwrap().get_recovery_state().unwrap();
    let replica = state.replicas.iter().find(|replica| replica.shard == COMPLETE_SHARD).unwrap();
    assert_eq!((replica.audit, cluster.list_serving_shards()), (Some(AuditState::Contradicted), Vec::new()));
}
