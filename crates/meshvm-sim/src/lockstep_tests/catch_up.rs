//! The memory and the log of a replica that is behind, or that has not sorted its writes.

use std::collections::VecDeque;

use meshvm_protocol::{CatalogRequest, Record, RecordRequest, RecordResponse};
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;

use super::*;
use crate::workload::encode_document;

pub(super) const SHARD: ShardId = ShardId(1);
const BUDGET_BYTES: usize = 32 << 20;
const COMPRESSIBLE_VALUE_BYTES: usize = 256 << 10;

pub(super) fn draw_text(seed: usize, length: usize) -> String {
    Alphanumeric.sample_string(&mut SmallRng::seed_from_u64(seed as u64), length)
}

/// Delivers one lane's messages to `recipient` in order, at a limited rate.
pub(super) struct SlowLink {
    recipient: NodeId,
    lane: Lane,
    time_per_byte: Duration,
    queue: VecDeque<(Duration, NodeId, PeerMessage)>,
    message_sizes: Vec<usize>,
}

impl SlowLink {
    pub(super) fn new(recipient: NodeId, lane: Lane, time_per_byte: Duration) -> Self {
        Self { recipient, lane, time_per_byte, queue: VecDeque::new(), message_sizes: Vec::new() }
    }

    pub(super) fn step_nodes(&mut self, cluster: &mut Cluster) {
        const FREE_BYTES: usize = 1000;
        cluster.step_nodes(|_, recipient, message| recipient != self.recipient || message.lane() != self.lane);
        for (sender, _, message) in cluster.undelivered.drain(..) {
            let start_time = self.queue.back().map_or(cluster.now, |&(time, ..)| time);
            let duration = self.time_per_byte * message.estimate_bytes().saturating_sub(FREE_BYTES) as u32;
            self.message_sizes.push(message.estimate_bytes());
            self.queue.push_back((start_time + duration, sender, message));
        }
        while let Some((_, sender, message)) = self.queue.pop_front_if(|(time, ..)| *time <= cluster.now) {
            cluster.pass_input(self.recipient, Input::Message { sender, message });
        }
    }

    pub(super) fn count_values(&self, value_bytes: usize) -> usize {
        self.message_sizes.iter().map(|size| size / value_bytes).sum()
    }
}

impl Cluster {
    pub(super) fn find_follower(&self) -> NodeId {
        ALL_NODES.into_iter().rfind(|&id| Some(id) != self.find_leader(SHARD)).unwrap()
    }

    pub(super) fn open_import(&mut self) -> u128 {
        let response = self.call_shard(SHARD, ShardRequest::Records(RecordRequest::OpenImport { nonce: 0 }));
        let Response::Records(RecordResponse::ImportOpened { import_id }) = response else {
            panic!("OpenImport returned {response:?}")
        };
        import_id
    }

    /// Imports batches of keys and values into `SHARD`, and writes the checkpoints that are due after each.
    pub(super) fn import_texts(&mut self, batches: impl IntoIterator<Item = Vec<(usize, String)>>) {
        let import_id = self.open_import();
        self.send_batches(import_id, batches);
    }

    fn send_batches(&mut self, import_id: u128, batches: impl IntoIterator<Item = Vec<(usize, String)>>) {
        for (batch_index, batch) in (0..).zip(batches) {
            let records = batch.iter().map(|(key, text)| Record {
                partition: "p".into(),
                key: key.to_string(),
                value: encode_document(text),
            });
            let request = ShardRequest::Records(RecordRequest::Import {
                import_id,
                batch_index,
                known_index: 0,
                records: records.collect(),
            });
            assert!(matches!(self.call_shard(SHARD, request), Response::Records(RecordResponse::BatchImported { .. })));
            self.step_nodes(|_, _, _| true);
            self.write_checkpoints(&ALL_NODES);
            self.step_nodes(|_, _, _| true);
        }
    }

    fn get_memtable_bytes(&mut self, id: NodeId) -> usize {
        self.get_member(id).node.as_ref().unwrap().get_status().gauges["memtable_bytes"] as usize
    }

    /// Runs until `id` has caught up, and returns the most bytes of values that one of its checkpoints had.
    fn measure_largest_checkpoint(&mut self, id: NodeId) -> usize {
        let (mut bytes_max, leader) = (0, self.find_leader(SHARD).unwrap());
        for _ in 0..STEP_COUNT_MAX {
            self.step_nodes(|_, _, _| true);
            let checkpoint = self.get_member(id).unwritten_checkpoint.as_ref();
            bytes_max = bytes_max.max(checkpoint.map_or(0, |checkpoint| checkpoint.measure_record_bytes().unwrap()));
            self.write_checkpoints(&ALL_NODES);
        }
        assert_eq!(
            self.get_shard_replica(id, SHARD).applied_index,
            self.get_shard_replica(leader, SHARD).applied_index
        );
        bytes_max
    }
}

/// Returns a cluster and its stopped node, which has missed writes of twice its budget in a few entries of the log.
fn miss_compressible_writes() -> (Cluster, NodeId) {
    let mut cluster = Cluster::initialize(1, Config { memory_budget_bytes: BUDGET_BYTES, ..Config::default() });
    let follower = cluster.find_follower();
    cluster.get_member(follower).node = None;
    let keys = 0..2 * BUDGET_BYTES / COMPRESSIBLE_VALUE_BYTES;
    cluster.import_texts(keys.map(|key| vec![(key, "a".repeat(COMPRESSIBLE_VALUE_BYTES))]));
    (cluster, follower)
}

#[test]
fn follower_applies_compressible_writes_within_its_budget() {
    let (mut cluster, follower) = miss_compressible_writes();
    cluster.start_node(follower);
    let byte_count = cluster.measure_largest_checkpoint(follower);
    assert!((1..BUDGET_BYTES / 2).contains(&byte_count), "the memtables had {byte_count} bytes");
}

#[test]
fn replay_applies_compressible_writes_within_the_budget() {
    let (mut cluster, follower) = miss_compressible_writes();
    cluster.start_node(follower);
    cluster.run_for(Duration::from_secs(2), |_, _, _| true);
    cluster.get_member(follower).unwritten_checkpoint.take().unwrap();
    cluster.start_node(follower);
    let byte_count = cluster.measure_largest_checkpoint(follower);
    assert!((1..BUDGET_BYTES).contains(&byte_count), "the memtables had {byte_count} bytes");
}

#[test]
fn follower_counts_small_records_as_its_election_would_index_them() {
    let mut cluster = Cluster::elect_first_leader();
    cluster.import_texts([(0..5000).map(|key| (key, String::new())).collect()]);
    cluster.run_for(Duration::from_secs(1), |_, _, _| true);
    let nodes = [cluster.find_leader(SHARD).unwrap(), cluster.find_follower()];
    let [leader_bytes, follower_bytes] = nodes.map(|id| cluster.get_memtable_bytes(id));
    assert!(follower_bytes >= leader_bytes, "follower_bytes is {follower_bytes}, leader_bytes is {leader_bytes}");
}

#[test]
fn unapplied_entry_behind_a_cut_link_does_not_retain_the_log() {
    const VALUE_BYTES: usize = 20_000;
    let config = Config { checkpoint_log_bytes: 10_000, retained_log_bytes: 1, ..Config::default() };
    let mut cluster = Cluster::initialize(1, config);
    assert_eq!(cluster.find_leader(SHARD), Some(CANDIDATE));
    // The voter logs an entry of the metadata shard, and never learns that it is committed.
    let last_entry = cluster.get_recovery_state(VOTER).last_entry;
    cluster.request_change(MembershipChange::Join(build_member(JOINER.0)));
    cluster.run_until(|cluster| cluster.get_recovery_state(VOTER).last_entry > last_entry, |_, _, _| true);
    cluster.cut_link = Some([FIRST_LEADER, VOTER]);

    cluster.import_texts((0..20).map(|index| vec![(0, draw_text(index, VALUE_BYTES))]));
    let byte_count = cluster.get_member(VOTER).disk.count_log_bytes();
    assert!(byte_count < 5 * VALUE_BYTES, "the log has {byte_count} bytes");
}

#[test]
fn slow_link_carries_each_missed_entry_once() {
    const VALUE_BYTES: usize = 300_000;
    const TIME_PER_BYTE: Duration = Duration::from_micros(2);
    let mut cluster = Cluster::elect_first_leader();
    let follower = cluster.find_follower();
    let import_id = cluster.open_import();
    cluster.run_for(Duration::from_secs(1), |_, _, _| true);
    cluster.get_member(follower).node = None;
    cluster.send_batches(import_id, (0..3).map(|index| vec![(index, draw_text(index, VALUE_BYTES))]));
    let committed_index = cluster.get_shard_replica(cluster.find_leader(SHARD).unwrap(), SHARD).applied_index;
    cluster.start_node(follower);

    let mut link = SlowLink::new(follower, Lane::Consensus, TIME_PER_BYTE);
    (0..STEP_COUNT_MAX).for_each(|_| link.step_nodes(&mut cluster));
    assert_eq!(link.count_values(VALUE_BYTES), 3);
    assert!(cluster.get_shard_replica(follower, SHARD).applied_index >= committed_index);
}

#[test]
fn follower_catches_up_after_its_rejections_arrive_in_reverse_order() {
    let mut cluster = Cluster::elect_first_leader();
    cluster.run_for(Duration::from_millis(300), |_, _, _| true);
    let is_delivered = |sender, recipient, message: &PeerMessage| {
        ![sender, recipient].contains(&VOTER)
            || !["Append", "AppendResponse"].iter().any(|kind| has_raft_message(message, kind))
    };
    // Returns the message of `kind` that the next steps hold back.
    let take_message = |cluster: &mut Cluster, kind: &str| {
        cluster.undelivered.clear();
        (0..3).for_each(|_| cluster.step_nodes(is_delivered));
        let is_match = |(.., message): &(_, _, PeerMessage)| format!("{message:?}").contains(kind);
        cluster.undelivered.drain(..).find(is_match).expect("a message was held back").2
    };
    let appends = [1, 2, 3].map(|version| {
        let setting = meshvm_protocol::RetentionSetting { duration: None, version };
        let request = Request::Shard(ShardId::METADATA, ShardRequest::Catalog(CatalogRequest::SetRetention(setting)));
        cluster.pass_input(FIRST_LEADER, Input::Request { id: RequestId(version), request });
        take_message(&mut cluster, "entries: [(")
    });
    let [first_rejection, acknowledgement, second_rejection] = [1, 0, 2].map(|index| {
        cluster.pass_input(VOTER, Input::Message { sender: FIRST_LEADER, message: appends[index].clone() });
        take_message(&mut cluster, "AppendResponse")
    });
    for message in [acknowledgement, second_rejection, first_rejection] {
        cluster.pass_input(FIRST_LEADER, Input::Message { sender: VOTER, message });
    }
    // The repeated entries are lost.
    cluster.step_nodes(is_delivered);
    cluster.run_for(Duration::from_secs(1), |_, _, _| true);
    assert_eq!(cluster.get_replica(VOTER).applied_index, cluster.get_replica(FIRST_LEADER).applied_index);
}
