//! Power cuts that leave an incomplete group commit, which is torn or damaged.

use meshvm_protocol::{AuditState, JobResponse, RecordQuery, RecordRequest, RecordResponse};

use super::requests::build_record;
use super::watermarks::{FOUR_NODES, start_four_nodes};
use super::*;

const SHARD: ShardId = ShardId(1);

impl Cluster {
    /// The segment header of a sync has reached the disks of `nodes`, and its records have not.
    fn tear_last_groups(&mut self, nodes: &[NodeId]) {
        nodes.iter().for_each(|&id| self.get_member(id).disk.0.borrow_mut().image.has_uncertain_tail = true);
        self.cut_power(nodes);
    }

    fn damage_last_groups(&mut self, nodes: &[NodeId]) {
        nodes.iter().for_each(|&id| self.get_member(id).disk.0.borrow_mut().image.damage_last_group());
        self.cut_power(nodes);
    }

    fn wipe_disk(&mut self, id: NodeId) {
        self.get_member(id).disk = Disk::default();
        self.start_node(id);
    }

    /// Returns in the step that acknowledges the batch.
    fn import_unclosed_batch(&mut self, shard: ShardId) {
        let response = self.call_shard(shard, ShardRequest::Records(RecordRequest::OpenImport { nonce: 0 }));
        let Response::Records(RecordResponse::ImportOpened { import_id }) = response else {
            panic!("OpenImport returned {response:?}")
        };
        let records = vec![build_record(&self.find_partition(shard), "key", 1)];
        let request = RecordRequest::Import { import_id, batch_index: 0, known_index: 0, records };
        let response = self.call_shard(shard, ShardRequest::Records(request));
        assert!(matches!(response, Response::Records(RecordResponse::BatchImported { .. })), "{response:?}");
    }

    pub(super) fn count_records(&mut self, shard: ShardId) -> usize {
        let query = RecordQuery::for_partition(&self.find_partition(shard), "", None, None);
        match self.call_shard(shard, ShardRequest::Records(RecordRequest::ReadRecords(query))) {
            Response::Records(RecordResponse::Records { records, .. }) => records.len(),
            response => panic!("ReadRecords returned {response:?}"),
        }
    }

    /// Returns a data shard without `JOINER`, for which a shard without `FIRST_LEADER` can be the intact witness.
    fn find_shard_of_first_nodes(&self) -> ShardId {
        let map = self.build_map();
        assert!(map.data_shards().any(|shard| !map.get_replicas(shard).contains(&FIRST_LEADER)));
        map.data_shards().find(|&shard| !map.get_replicas(shard).contains(&JOINER)).unwrap()
    }
}

#[test]
fn acknowledged_import_survives_damage_to_the_last_group_commit_of_all_disks() {
    let mut cluster = Cluster::elect_first_leader();
    cluster.import_unclosed_batch(SHARD);
    cluster.damage_last_groups(&ALL_NODES);
    cluster.run_connected();
    cluster.assert_all_shards_serve();
    assert_eq!(cluster.count_records(SHARD), 1);
}

#[test]
fn acknowledged_launch_survives_damage_to_the_last_group_commit_of_all_disks() {
    let mut cluster = Cluster::elect_first_leader();
    // A long stop waits for `run_tasks`, so the launch stays the last entry.
    let source = "def main(input):\n    return sum(range(input))\n";
    let launch = cluster.build_launch(SHARD, source, &1_000_000.into());
    let response = cluster.call_shard(SHARD, launch);
    assert!(matches!(response, Response::Jobs(JobResponse::Launched { .. })), "{response:?}");
    let leader = cluster.find_leader(SHARD).unwrap();
    let launch_index = cluster.get_shard_replica(leader, SHARD).applied_index;
    cluster.damage_last_groups(&ALL_NODES);
    let state = cluster.get_member(leader).node.as_ref().unwrap().get_recovery_state().unwrap();
    let replica = state.replicas.iter().find(|replica| replica.shard == SHARD).unwrap();
    assert_eq!(replica.last_entry.1, launch_index);
}

#[test]
fn read_waits_for_no_commit_record() {
    let mut cluster = Cluster::elect_first_leader();
    cluster.import_unclosed_batch(SHARD);
    cluster.run_connected();
    let leader = cluster.find_leader(SHARD).unwrap();
    let count_log_records = |cluster: &mut Cluster| cluster.get_member(leader).disk.list_records(0).unwrap().len();
    let earlier_count = count_log_records(&mut cluster);
    assert_eq!(cluster.count_records(SHARD), 1);
    assert_eq!(count_log_records(&mut cluster), earlier_count + 1);
}

/// The heartbeats of the stalled disks must leave no watermark of a torn record.
#[test]
fn torn_group_commits_on_all_disks_need_no_operator() {
    let mut cluster = Cluster::elect_first_leader();
    cluster.import_unclosed_batch(SHARD);
    for _ in 0..2 {
        cluster.run_connected();
        ALL_NODES.into_iter().for_each(|id| cluster.get_member(id).is_disk_stalled = true);
        let request = Request::Shard(SHARD, ShardRequest::Records(RecordRequest::OpenImport { nonce: 1 }));
        cluster.pass_input(cluster.find_leader(SHARD).unwrap(), Input::Request { id: RequestId(2), request });
        cluster.run_for(Duration::from_millis(1500), |_, _, _| true);
        for id in ALL_NODES {
            let member = cluster.get_member(id);
            assert!(member.synced_position < member.disk.end(), "node {id} has no unsynced record");
        }
        cluster.tear_last_groups(&ALL_NODES);
        cluster.run_connected();
        cluster.assert_all_shards_serve();
        assert_eq!(cluster.count_records(SHARD), 1);
    }
}

#[test]
fn uncertain_disk_beside_a_blank_one_needs_the_operator_despite_a_witness() {
    for is_uncertain in [false, true] {
        let mut cluster = start_four_nodes();
        let shard = cluster.find_shard_of_first_nodes();
        cluster.import_unclosed_batch(shard);
        cluster.run_connected();
        cluster.wipe_disk(FIRST_LEADER);
        cluster.cut_power(&FOUR_NODES);
        if is_uncertain {
            cluster.tear_last_groups(&[CANDIDATE]);
        }
        cluster.run_connected();
        assert_eq!(cluster.get_audit(shard), is_uncertain.then_some(AuditState::AwaitingOperator));
        // Like the command, this repeats the acceptance after the rebuilt node has taken its leaderships back.
        for _ in 0..2 {
            cluster.accept_disks(false);
            cluster.run_connected();
        }
        assert_eq!(cluster.count_records(shard), 1);
    }
}

#[test]
fn uncertain_disk_beside_a_copy_needs_the_operator_despite_a_witness() {
    for is_uncertain in [false, true] {
        let mut cluster = start_four_nodes();
        let shard = cluster.find_shard_of_first_nodes();
        cluster.cut_power(&FOUR_NODES);
        cluster.get_member(FIRST_LEADER).node.as_mut().unwrap().distrust_disk();
        if is_uncertain {
            cluster.tear_last_groups(&[CANDIDATE]);
        }
        cluster.run_connected();
        assert_eq!(cluster.get_audit(shard), is_uncertain.then_some(AuditState::AwaitingOperator));
    }
}

/// Without `FIRST_LEADER`, the uncertain node can rejoin only one of its shards.
#[test]
fn disk_is_uncertain_until_all_its_replicas_have_caught_up() {
    for has_caught_up in [false, true] {
        let mut cluster = start_four_nodes();
        let shard = cluster.find_shard_of_first_nodes();
        cluster.get_member(FIRST_LEADER).node.take_if(|_| !has_caught_up);
        cluster.tear_last_groups(&[CANDIDATE]);
        cluster.run_connected();
        cluster.wipe_disk(FIRST_LEADER);
        cluster.cut_power(&FOUR_NODES);
        cluster.run_connected();
        assert_eq!(cluster.get_audit(shard), (!has_caught_up).then_some(AuditState::AwaitingOperator));
    }
}
