//! Record files: their copies in snapshots, their removal, and the reads that they cost.

use std::cell::Cell;

use meshvm_core::FatalError;
use meshvm_protocol::{RecordQuery, RecordRequest, RecordResponse, ReplicaRole};
use meshvm_sorted_files::Directory;

use super::programs::DATA_SHARD;
use super::*;

const RECORD_COUNT: usize = 300;
const CHUNK_BYTES: usize = 1000;
/// The values do not compress.
const PUT_ALL: &str = "for index in range(300): put('%03d' % index, str(7 ** (index + 100))[:60])";

impl Cluster {
    /// Runs `body` as a stop on a partition of `DATA_SHARD`.
    pub(super) fn run_stop(&mut self, body: &str) {
        let result_count = self.sum_counter("results_committed");
        self.launch_job(self.now.as_millis() as u64, 1, "", &format!("hop(data)\n{body}"));
        self.finish_programs(result_count + 1);
        self.run_for(Duration::from_millis(300), |_, _, _| true);
    }

    /// Makes each running node write a checkpoint.
    pub(super) fn force_checkpoints(&mut self) {
        for id in ALL_NODES {
            let request_id = RequestId(self.now.as_micros() as u64 + u64::from(id.0));
            self.pass_input(id, Input::Request { id: request_id, request: Request::CompactStore });
        }
        for _ in 0..5 {
            self.step_nodes(|_, _, _| true);
            self.write_checkpoints(&ALL_NODES);
        }
    }

    fn merge_all_deltas(&mut self, id: NodeId) {
        self.get_member(id).disk.use_record_writer(|writer| writer.request_full_merges());
        self.run_merges(id, 0);
    }

    fn read_keys(&mut self) -> Vec<String> {
        let query = RecordQuery::for_partition(&self.find_partition(DATA_SHARD), "", None, None);
        match self.call_shard(DATA_SHARD, ShardRequest::Records(RecordRequest::ReadRecords(query))) {
            Response::Records(RecordResponse::Records { records, .. }) => {
                records.into_iter().map(|record| record.key).collect()
            }
            response => panic!("ReadRecords returned {response:?}"),
        }
    }

    pub(super) fn get_committed_bytes(&mut self, id: NodeId) -> u64 {
        self.get_member(id).disk.view_store().record_files.get_byte_count()
    }

    /// Steps with checkpoints until `is_done`, and returns the number of full chunks that `receiver` has got.
    #[track_caller]
    fn count_chunks_until(&mut self, receiver: NodeId, is_done: impl Fn(&Self, usize) -> bool) -> usize {
        let (chunk_count, deadline) = (Cell::new(0), self.now + Duration::from_secs(60));
        while !is_done(self, chunk_count.get()) {
            assert!(self.now < deadline, "the condition does not hold after {} chunks", chunk_count.get());
            self.step_nodes(|_, recipient, message| {
                let is_chunk = message.kind() == "snapshot_chunk" && message.estimate_bytes() >= CHUNK_BYTES;
                chunk_count.set(chunk_count.get() + usize::from(recipient == receiver && is_chunk));
                true
            });
            self.write_checkpoints(&ALL_NODES);
        }
        chunk_count.get()
    }

    #[track_caller]
    fn wait_for_leadership(&mut self, id: NodeId) -> usize {
        self.count_chunks_until(id, |cluster, _| cluster.get_shard_replica(id, DATA_SHARD).role == ReplicaRole::Leader)
    }
}

fn list_keys(indexes: impl Iterator<Item = usize>) -> Vec<String> {
    indexes.map(|index| format!("{index:03}")).collect()
}

/// Returns a cluster whose records are in a base and a delta, with record 1 deleted, and the preferred leader of those.
fn store_records() -> (Cluster, NodeId) {
    let config = Config { retained_log_bytes: 1, snapshot_chunk_bytes: CHUNK_BYTES, ..Config::default() };
    let mut cluster = Cluster::initialize(2, config);
    for body in [PUT_ALL, "delete('001')"] {
        cluster.run_stop(body);
        cluster.force_checkpoints();
    }
    let leader = cluster.find_leader(DATA_SHARD).unwrap();
    (cluster, leader)
}

/// Returns the new leader, after `id` has lost its disk and before it starts.
fn wipe_node(cluster: &mut Cluster, id: NodeId) -> NodeId {
    *cluster.get_member(id) = Member::default();
    cluster.run_for(Duration::from_secs(3), |_, _, _| true);
    cluster.find_leader(DATA_SHARD).unwrap()
}

#[test]
fn snapshot_has_the_files_and_the_writes_above_them() {
    let (mut cluster, receiver) = store_records();
    let source = wipe_node(&mut cluster, receiver);
    cluster.run_stop("delete('002')\nput('300', 1)");
    cluster.start_node(receiver);
    cluster.wait_for_leadership(receiver);
    assert_eq!(cluster.read_keys(), list_keys([0].into_iter().chain(3..=RECORD_COUNT)));
    let [source_names, receiver_names] =
        [source, receiver].map(|id| cluster.get_member(id).disk.get_record_directory().list_files().unwrap());
    assert!(source_names.len() > 5 && source_names.iter().all(|name| receiver_names.contains(name)));
}

#[test]
fn empty_replica_replays_a_small_complete_log_and_copies_the_files_instead_of_a_large_one() {
    for (snapshot_chunk_bytes, expected_count) in [(100 * CHUNK_BYTES, 0), (CHUNK_BYTES, 1)] {
        let mut cluster = Cluster::initialize(2, Config { snapshot_chunk_bytes, ..Config::default() });
        cluster.run_stop(PUT_ALL);
        cluster.force_checkpoints();
        let receiver = cluster.find_leader(DATA_SHARD).unwrap();
        wipe_node(&mut cluster, receiver);
        cluster.start_node(receiver);
        cluster.wait_for_leadership(receiver);
        assert_eq!(cluster.sum_counter("snapshots_installed"), expected_count);
        assert_eq!(cluster.read_keys(), list_keys(0..RECORD_COUNT));
    }
}

/// Returns the cluster, the receiver and the source after a part of the files.
fn interrupt_snapshot() -> (Cluster, NodeId, NodeId) {
    let (mut cluster, receiver) = store_records();
    let source = wipe_node(&mut cluster, receiver);
    cluster.start_node(receiver);
    cluster.count_chunks_until(receiver, |_, chunk_count| chunk_count >= 8);
    assert!(cluster.get_committed_bytes(source) > 12 * CHUNK_BYTES as u64);
    (cluster, receiver, source)
}

#[test]
fn restarted_receiver_copies_only_the_files_that_it_lacks() {
    let (mut cluster, receiver, _) = interrupt_snapshot();
    let remaining_count = cluster.wait_for_leadership(receiver);

    let (mut cluster, receiver, _) = interrupt_snapshot();
    cluster.pass_input(receiver, Input::Request { id: RequestId(7), request: Request::CompactStore });
    cluster
        .run_until(|cluster| cluster.members[receiver.0 as usize - 1].unwritten_checkpoint.is_some(), |_, _, _| false);
    cluster.write_checkpoints(&[receiver]);
    assert!(cluster.get_committed_bytes(receiver) > 5 * CHUNK_BYTES as u64);
    cluster.start_node(receiver);
    assert!(cluster.wait_for_leadership(receiver) <= remaining_count + 4);
    assert_eq!(cluster.read_keys(), list_keys([0].into_iter().chain(2..RECORD_COUNT)));
}

#[test]
fn replaced_files_are_kept_until_their_upload_ends() {
    let (mut cluster, receiver, source) = interrupt_snapshot();
    let directory = cluster.get_member(source).disk.get_record_directory();
    cluster.merge_all_deltas(source);
    assert!(directory.get_byte_count() > cluster.get_committed_bytes(source));
    cluster.wait_for_leadership(receiver);
    assert_eq!(cluster.read_keys(), list_keys([0].into_iter().chain(2..RECORD_COUNT)));
    cluster.merge_all_deltas(source);
    assert_eq!(directory.get_byte_count(), cluster.get_committed_bytes(source));
}

#[test]
fn two_snapshots_of_one_entry_with_other_files_are_not_mixed() {
    let (mut cluster, receiver) = store_records();
    let source = wipe_node(&mut cluster, receiver);
    cluster.start_node(receiver);
    let is_snapshot = |message: &PeerMessage| message.kind().starts_with("snapshot");
    // The first request for each shard arrives again after the source has dropped its upload and merged its files.
    let first_requests = std::cell::RefCell::new(Vec::new());
    let chunk_count = Cell::new(0);
    cluster.run_until(
        |_| chunk_count.get() == 1,
        |sender, recipient, message| {
            if is_snapshot(message) && (sender, recipient) == (receiver, source) && chunk_count.get() == 0 {
                first_requests.borrow_mut().push(message.clone());
            }
            let is_chunk = is_snapshot(message) && sender == source && message.estimate_bytes() >= CHUNK_BYTES;
            chunk_count.set(chunk_count.get() + usize::from(is_chunk));
            chunk_count.get() == 0 || is_chunk || !is_snapshot(message)
        },
    );
    cluster.merge_all_deltas(source);
    let paused_node = cluster.get_member(receiver).node.take();
    (0..2).for_each(|_| cluster.run_for(Duration::from_secs(6), |_, _, _| true));
    for message in first_requests.take() {
        cluster.pass_input(source, Input::Message { sender: receiver, message });
    }
    cluster.step_nodes(|_, _, _| true);
    cluster.get_member(receiver).node = paused_node;
    cluster.wait_for_leadership(receiver);
    assert_eq!(cluster.read_keys(), list_keys([0].into_iter().chain(2..RECORD_COUNT)));
}

#[test]
fn replica_sends_no_snapshot_before_it_has_written_the_files_of_its_own() {
    let (mut cluster, receiver) = store_records();
    let source = wipe_node(&mut cluster, receiver);
    cluster.start_node(receiver);
    cluster.get_member(receiver).is_checkpoint_stalled = true;
    let requests = std::cell::RefCell::new(Vec::new());
    cluster.run_for(Duration::from_secs(5), |_, _, message| {
        requests.borrow_mut().extend((message.kind() == "snapshot_request").then(|| message.clone()));
        true
    });
    assert!(cluster.get_shard_replica(receiver, DATA_SHARD).applied_index > 0);
    for message in requests.take() {
        cluster.pass_input(receiver, Input::Message { sender: source, message });
    }
    cluster.step_nodes(|sender, _, message| sender != receiver || !message.kind().starts_with("snapshot"));
    let kinds = Vec::from_iter(cluster.undelivered.iter().map(|(_, _, message)| message.kind()));
    assert!(kinds.contains(&"snapshot_status") && !kinds.contains(&"snapshot_chunk"), "{kinds:?}");
}

#[test]
fn files_of_a_merge_that_is_not_committed_replace_nothing() {
    let (mut cluster, leader) = store_records();
    let disk = cluster.get_member(leader).disk.clone();
    cluster.get_member(leader).node = None;
    disk.use_record_writer(|writer| {
        writer.request_full_merges();
        while !writer.run_merge_step(usize::MAX).unwrap() {}
        writer.remove_unused_files().unwrap();
    });
    cluster.start_node(leader);
    assert_eq!(disk.get_record_directory().get_byte_count(), cluster.get_committed_bytes(leader));
    cluster.wait_for_leadership(leader);
    assert_eq!(cluster.read_keys(), list_keys([0].into_iter().chain(2..RECORD_COUNT)));
}

#[test]
fn follower_reads_no_block_for_its_writes() {
    let (mut cluster, leader) = store_records();
    let follower = ALL_NODES.into_iter().find(|&id| id != leader).unwrap();
    let disk = cluster.get_member(follower).disk.clone();
    let count_reads = || {
        let (state, file_count) = (disk.0.borrow(), disk.get_record_directory().list_files().unwrap().len() as u64);
        let reads = state.reads.lock();
        // A new file is opened with two reads of its footer.
        reads.blocking_read_count + reads.non_blocking_read_count - 2 * file_count
    };
    let read_count = count_reads();
    cluster.run_stop("for index in range(0, 300, 7): put('%03d' % index, 1)\ndelete('100')");
    cluster.force_checkpoints();
    assert_eq!((count_reads(), disk.view_store().record_files.get_delta_count_max()), (read_count, 2));
}

#[test]
fn cold_stop_waits_for_its_blocks_without_blocking() {
    let (mut cluster, leader) = store_records();
    let disk = cluster.get_member(leader).disk.clone();
    disk.get_record_directory().evict_pages();
    let count_blocking_reads = || disk.0.borrow().reads.lock().blocking_read_count;
    let (read_count, result_count) = (count_blocking_reads(), cluster.sum_counter("results_committed"));
    cluster.launch_job(1, 1, "", "hop(data)\nput('150', get('050'))");
    cluster.run_for(Duration::from_millis(300), |_, _, _| true);
    while cluster.sum_counter("results_committed") == result_count {
        let last_load = disk.0.borrow().last_load;
        cluster.pass_input(leader, Input::PagesLoaded(last_load));
        cluster.run_for(Duration::from_millis(300), |_, _, _| true);
    }
    // Each load of one block makes one read.
    assert_eq!([cluster.sum_counter("disk_waits"), count_blocking_reads() - read_count], [2, 2]);
}

#[test]
fn missing_file_is_damage() {
    let (mut cluster, leader) = store_records();
    let disk = cluster.get_member(leader).disk.clone();
    let directory = disk.get_record_directory();
    directory.remove_file(&directory.list_files().unwrap()[0]).unwrap();
    assert!(matches!(disk.open_store(), Err(FatalError::Damaged(_))));
}

/// The first reads of a scan only test whether its blocks are resident, so the last one gets the damage.
#[test]
fn damaged_block_stops_the_node_instead_of_ending_a_scan() {
    let scan_records = |intact_read_count: u32| {
        let (mut cluster, leader) = store_records();
        let query = RecordQuery::for_partition(&cluster.find_partition(DATA_SHARD), "", None, None);
        let request = Request::Shard(DATA_SHARD, ShardRequest::Records(RecordRequest::ReadRecords(query)));
        let (now, member) = (Timestamp(cluster.now), cluster.get_member(leader));
        let reads = member.disk.0.borrow().reads.clone();
        reads.lock().pending_damage = Some((intact_read_count, 100));
        let outcome = member.node.as_mut().unwrap().handle(now, Input::Request { id: RequestId(1), request });
        (outcome, reads.lock().pending_damage)
    };
    let (Ok(()), Some((remaining_count, _))) = scan_records(u32::MAX) else { panic!("the scan without damage failed") };
    let (outcome, _) = scan_records(u32::MAX - remaining_count - 1);
    assert!(matches!(outcome, Err(FatalError::Damaged(_))), "the outcome is {outcome:?}");
}
