//! Disks of a limited size. Each step asserts that no node exceeds it.

use meshvm_protocol::{
    JobNumber, JobRequest, JobResponse, NodeState, NodeStatus, Record, RecordQuery, RecordRequest, RecordResponse,
    RequestError,
};

use super::catch_up::{SHARD, draw_text};
use super::programs::HOME;
use super::*;
use crate::workload::encode_document;

const VALUE_BYTES: usize = 10_000;
pub(super) const LARGE_DISK_BYTES: u64 = 1 << 30;
const ALL_MEMBERS: [NodeId; 4] = [FIRST_LEADER, CANDIDATE, VOTER, JOINER];
/// Each stop writes 4 KB that do not compress below 2 KB.
const WRITING_BODY: &str = "
state = 1
for index in range(900):
    hop(data)
    numbers = []
    for _ in range(500):
        state = state * 48271 % 2147483647
        numbers.append(state)
    put(str(index), numbers)
";

/// The result has 2.5 KB, which stay in the log until a checkpoint copies them.
const RETURNING_BODY: &str = "
state = 1
numbers = []
for _ in range(500):
    state = state * 48271 % 2147483647
    numbers.append(state)
return numbers
";

impl Cluster {
    pub(super) fn initialize_with_large_disks(data_shard_count: u32) -> Self {
        let mut cluster = Self::initialize(data_shard_count, Config::default());
        cluster.members.iter_mut().for_each(|member| member.disk_capacity = Some(LARGE_DISK_BYTES));
        cluster
    }

    pub(super) fn set_free_bytes(&mut self, id: NodeId, free_bytes: u64) {
        let member = self.get_member(id);
        member.disk_capacity = Some(member.disk.0.borrow().image.measure_bytes() + free_bytes);
    }

    fn get_node_status(&mut self, id: NodeId) -> NodeStatus {
        self.get_member(id).node.as_ref().unwrap().get_status()
    }

    pub(super) fn run_with_checkpoints(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        while self.now < end_time {
            self.step_nodes(|_, _, _| true);
            self.write_checkpoints(&ALL_MEMBERS);
        }
    }

    /// Imports up to `count_max` values of `VALUE_BYTES` into `SHARD`. Returns their number, and the refusal.
    pub(super) fn import_values(&mut self, count_max: u64) -> (u64, Option<RequestError>) {
        let (import_id, partition, mut batch_index) = (self.open_import(), self.find_partition(SHARD), 0);
        let deadline = self.now + Duration::from_secs(60);
        while batch_index < count_max {
            assert!(self.now < deadline, "batch {batch_index} waits for ever");
            let value = encode_document(&draw_text(batch_index as usize, VALUE_BYTES));
            let records = vec![Record { partition: partition.clone(), key: batch_index.to_string(), value }];
            let request = RecordRequest::Import { import_id, batch_index, known_index: 0, records };
            match self.call_shard(SHARD, ShardRequest::Records(request)) {
                Response::Records(RecordResponse::BatchImported { .. }) => batch_index += 1,
                Response::Error(RequestError::Busy { .. }) => {}
                Response::Error(error) => return (batch_index, Some(error)),
                response => panic!("Import returned {response:?}"),
            }
            self.run_with_checkpoints(Duration::from_millis(40));
        }
        (batch_index, None)
    }

    pub(super) fn count_partition_records(&mut self) -> usize {
        let query = RecordQuery::for_partition(&self.find_partition(SHARD), "", None, None);
        match self.call_shard(SHARD, ShardRequest::Records(RecordRequest::ReadRecords(query))) {
            Response::Records(RecordResponse::Records { records, has_more: false }) => records.len(),
            response => panic!("ReadRecords returned {response:?}"),
        }
    }

    fn is_target(&self, id: NodeId) -> bool {
        self.get_map().get_replica_set(SHARD).target.contains(&id)
    }
}

#[test]
fn import_is_refused_at_the_reserve_of_any_replica_until_space_returns() {
    for is_leader in [true, false] {
        let mut cluster = Cluster::initialize_with_large_disks(1);
        let node = if is_leader { cluster.find_leader(SHARD).unwrap() } else { cluster.find_follower() };
        cluster.set_free_bytes(node, 2 * DISK_RESERVE_BYTES);
        let (stored_count, error) = cluster.import_values(100);
        let Some(RequestError::DiskFull(full_disk)) = error else { panic!("the import has ended with {error:?}") };
        assert_eq!((full_disk.node, full_disk.reserve_bytes), (node, DISK_RESERVE_BYTES));
        assert!((DISK_RESERVE_BYTES * 3 / 4..DISK_RESERVE_BYTES).contains(&full_disk.free_bytes), "{full_disk}");
        // Without shorter checkpoint intervals, the log would keep a second copy of each value.
        assert!(stored_count * VALUE_BYTES as u64 > DISK_RESERVE_BYTES * 3 / 4, "{stored_count} values are stored");
        assert_eq!(cluster.count_partition_records() as u64, stored_count);

        cluster.set_free_bytes(node, LARGE_DISK_BYTES);
        cluster.run_with_checkpoints(Duration::from_millis(200));
        assert_eq!(cluster.import_values(100), (100, None));
    }
}

#[test]
fn full_disk_of_a_dead_replica_refuses_nothing() {
    let mut cluster = Cluster::initialize_with_large_disks(1);
    let follower = cluster.find_follower();
    cluster.set_free_bytes(follower, DISK_RESERVE_BYTES / 2);
    cluster.run_with_checkpoints(Duration::from_millis(200));
    assert!(matches!(cluster.import_values(1), (0, Some(RequestError::DiskFull(_)))));
    cluster.get_member(follower).node = None;
    cluster.run_with_checkpoints(Duration::from_secs(3));
    assert_eq!(cluster.import_values(1), (1, None));
}

#[test]
fn full_disk_admits_only_repeated_launches_and_programs_that_only_delete() {
    let mut cluster = Cluster::initialize_with_large_disks(2);
    cluster.import_values(1);
    cluster.launch_job(2, 1, "", "return 1");
    cluster.set_free_bytes(VOTER, DISK_RESERVE_BYTES * 3 / 4);
    cluster.run_with_checkpoints(Duration::from_millis(200));
    for body in ["return 1", "delete('k'); put('k', 1)", "delete('k'); add('k', 'n', 1)"] {
        let source = format!("from meshvm import add, delete, put\ndef main(request): {body}");
        let response = cluster.call_shard(HOME, cluster.build_launch(HOME, &source, &serde_json::Value::Null));
        assert!(matches!(response, Response::Error(RequestError::DiskFull(_))), "{body} got {response:?}");
    }
    cluster.launch_job(2, 1, "", "return 1");
    cluster.launch_job(3, 1, "", "hop(data)\ndelete('0')");
    cluster.run_until_result_count(2);
    assert_eq!(cluster.count_partition_records(), 0);
}

#[test]
fn running_program_pauses_at_half_the_reserve_and_then_continues_or_is_cancelled() {
    for is_cancelled in [false, true] {
        let mut cluster = Cluster::initialize_with_large_disks(2);
        cluster.launch_job(1, 1, "", WRITING_BODY);
        let follower = cluster.find_follower();
        cluster.set_free_bytes(follower, DISK_RESERVE_BYTES);
        cluster.run_with_checkpoints(Duration::from_secs(20));
        let stop_count = cluster.sum_counter("stops_committed");
        assert!((30..200).contains(&stop_count), "{stop_count} stops");
        assert_eq!(cluster.count_partition_records() as u64, stop_count);
        let leader = cluster.find_leader(SHARD).unwrap();
        assert!(cluster.get_node_status(leader).gauges["paused_shards"] > 0);
        if is_cancelled {
            for shard in [SHARD, HOME] {
                let response =
                    cluster.call_shard(shard, ShardRequest::Jobs(JobRequest::CancelJob { job: JobNumber(1) }));
                assert!(matches!(response, Response::Jobs(JobResponse::JobProgress(_))), "{response:?}");
            }
            cluster.run_until_result_count(1);
        } else {
            cluster.set_free_bytes(follower, LARGE_DISK_BYTES);
            cluster.run_until(|cluster| cluster.sum_counter("stops_committed") > stop_count + 100, |_, _, _| true);
        }
    }
}

#[test]
fn replica_that_has_missed_more_than_fits_catches_up_once_space_returns() {
    for needs_snapshot in [false, true] {
        let retained_log_bytes = if needs_snapshot { 1 } else { LARGE_DISK_BYTES };
        let config = Config {
            checkpoint_log_bytes: retained_log_bytes.max(50_000),
            retained_log_bytes,
            snapshot_chunk_bytes: VALUE_BYTES,
            ..Config::default()
        };
        let mut cluster = Cluster::initialize(1, config);
        let follower = cluster.find_follower();
        let node = cluster.get_member(follower).node.take();
        cluster.run_with_checkpoints(Duration::from_secs(1));
        assert_eq!(cluster.import_values(100), (100, None));
        cluster.set_free_bytes(follower, DISK_RESERVE_BYTES * 3 / 2);
        cluster.get_member(follower).node = node;
        let is_current = |cluster: &Cluster| {
            let [actual, expected] =
                [follower, cluster.find_leader(SHARD).unwrap()].map(|id| cluster.get_shard_replica(id, SHARD));
            actual.applied_index == expected.applied_index
        };
        cluster.run_with_checkpoints(Duration::from_secs(10));
        assert!(!is_current(&cluster));
        cluster.set_free_bytes(follower, LARGE_DISK_BYTES);
        cluster.run_with_checkpoints(Duration::from_secs(10));
        assert!(is_current(&cluster));
        assert_eq!(cluster.sum_counter("snapshots_installed") > 0, needs_snapshot);
    }
}

#[test]
fn follower_counts_the_entries_that_arrive_in_one_step() {
    let mut cluster = Cluster::initialize_with_large_disks(1);
    let (follower, import_id, partition) =
        (cluster.find_follower(), cluster.open_import(), cluster.find_partition(SHARD));
    cluster.set_free_bytes(follower, DISK_RESERVE_BYTES * 3 / 2);
    cluster.run_with_checkpoints(Duration::from_millis(100));
    for batch_index in 0..8 {
        let value = encode_document(&draw_text(batch_index as usize, 10 * VALUE_BYTES));
        let records = vec![Record { partition: partition.clone(), key: batch_index.to_string(), value }];
        let request = ShardRequest::Records(RecordRequest::Import { import_id, batch_index, known_index: 0, records });
        cluster.call_shard_with_filter(SHARD, request, |_, recipient, _| recipient != follower);
    }
    let log_start = cluster.get_member(follower).disk.end();
    for (sender, recipient, message) in std::mem::take(&mut cluster.undelivered) {
        cluster.pass_input(recipient, Input::Message { sender, message });
    }
    cluster.run_with_checkpoints(Duration::from_secs(1));
    assert!(cluster.get_member(follower).disk.end() - log_start > 10 * VALUE_BYTES as u64, "no entry has arrived");
}

/// Returns a cluster whose `SHARD` has more bytes than the reserve, and whose `JOINER` has no replica of it yet.
fn join_with_free_bytes(free_bytes: u64) -> Cluster {
    let mut cluster = Cluster::initialize_with_large_disks(1);
    cluster.import_values(60);
    while !cluster.get_map().members.contains_key(&JOINER) {
        assert!(cluster.now < Duration::from_secs(20), "node {JOINER} has not joined");
        cluster.request_change(MembershipChange::Join(build_member(JOINER.0)));
        cluster.run_with_checkpoints(Duration::from_millis(50));
    }
    cluster.start_with_map(JOINER, cluster.get_map().clone());
    cluster.set_free_bytes(JOINER, free_bytes);
    cluster.run_with_checkpoints(Duration::from_secs(8));
    cluster
}

fn drain_node(cluster: &mut Cluster, id: NodeId) {
    for _ in 0..20 {
        cluster.request_change(MembershipChange::SetState(id, NodeState::Draining));
        cluster.run_with_checkpoints(Duration::from_millis(50));
    }
}

#[test]
fn copy_starts_only_if_it_leaves_more_than_the_reserve() {
    // The shard would fit, and leave the reserve.
    let mut cluster = join_with_free_bytes(60 * VALUE_BYTES as u64 + DISK_RESERVE_BYTES * 5 / 4);
    drain_node(&mut cluster, VOTER);
    for _ in 0..100 {
        cluster.run_with_checkpoints(Duration::from_millis(100));
        assert!(!cluster.is_target(JOINER), "{:?}", cluster.get_map());
    }
    let planner = cluster.find_leader(ShardId::METADATA).unwrap();
    assert_eq!(cluster.get_node_status(planner).shards_without_space, [SHARD]);

    cluster.set_free_bytes(JOINER, LARGE_DISK_BYTES);
    cluster.run_with_checkpoints(Duration::from_secs(8));
    assert_eq!(cluster.get_map().iter_shards_of(VOTER).count(), 0);
    let planner = cluster.find_leader(ShardId::METADATA).unwrap();
    assert_eq!(cluster.get_node_status(planner).shards_without_space, []);
}

#[test]
fn copy_is_cancelled_if_its_node_loses_the_space() {
    let mut cluster = join_with_free_bytes(DISK_RESERVE_BYTES * 2);
    cluster.set_free_bytes(JOINER, LARGE_DISK_BYTES);
    while !cluster.is_target(JOINER) {
        assert!(cluster.now < Duration::from_secs(60), "no copy has started in {:?}", cluster.get_map());
        cluster.request_change(MembershipChange::SetState(VOTER, NodeState::Draining));
        cluster.step_nodes(|_, _, _| true);
    }
    cluster.set_free_bytes(JOINER, DISK_RESERVE_BYTES);
    cluster.run_with_checkpoints(Duration::from_secs(10));
    assert!(!cluster.get_map().get_replica_set(SHARD).has_node(JOINER), "{:?}", cluster.get_map());
}

#[test]
fn results_leave_room_for_their_copy_while_a_checkpoint_is_slow() {
    const FREE_BYTES: u64 = 4 * DISK_RESERVE_BYTES;
    let mut cluster = Cluster::initialize_with_large_disks(2);
    let leader = cluster.find_leader(HOME).unwrap();
    let measure_disk = |cluster: &mut Cluster| cluster.get_member(leader).disk.0.borrow().image.measure_bytes();
    let initial_bytes = measure_disk(&mut cluster);
    cluster.set_free_bytes(leader, FREE_BYTES);
    cluster.launch_job(1, 1000, "", RETURNING_BODY);
    let end_time = cluster.now + Duration::from_secs(5);
    while cluster.now < end_time {
        cluster.step_nodes(|_, _, _| true);
    }
    assert!(cluster.get_node_status(leader).gauges["paused_shards"] > 0);
    let log_bytes = measure_disk(&mut cluster) - initial_bytes;
    assert!((FREE_BYTES / 8..=FREE_BYTES / 2).contains(&log_bytes), "the log has grown by {log_bytes} bytes");
    cluster.set_free_bytes(leader, LARGE_DISK_BYTES);
    cluster.run_with_checkpoints(Duration::from_millis(200));
    cluster.run_until_result_count(1000);
}

#[test]
fn paused_shard_gives_no_queued_stop_to_a_worker() {
    let mut cluster = Cluster::initialize_with_large_disks(2);
    cluster.launch_job(1, 10, "", "hop(data)\nput('k', sum(index for index in range(900_000)))");
    cluster.run_with_checkpoints(Duration::from_millis(500));
    let task_count = cluster.sum_counter("tasks_started");
    assert!((1..10).contains(&task_count), "{task_count} tasks have started");
    cluster.set_free_bytes(VOTER, DISK_RESERVE_BYTES / 3);
    cluster.run_with_checkpoints(Duration::from_millis(200));
    cluster.run_tasks();
    cluster.run_with_checkpoints(Duration::from_secs(3));
    assert_eq!(cluster.sum_counter("tasks_started"), task_count);
    cluster.set_free_bytes(VOTER, LARGE_DISK_BYTES);
    cluster.finish_programs(10);
}

#[test]
fn snapshots_that_fit_only_one_at_a_time_are_all_copied() {
    const VALUE_COUNT: usize = 40;
    let config = Config {
        checkpoint_log_bytes: 50_000,
        retained_log_bytes: 1,
        snapshot_chunk_bytes: VALUE_BYTES,
        ..Config::default()
    };
    let (mut cluster, shards) = (Cluster::initialize(3, config), [1, 2, 3].map(ShardId));
    let import_version = |cluster: &mut Cluster, version: usize| {
        for (shard, index) in shards.into_iter().flat_map(|shard| (0..VALUE_COUNT).map(move |index| (shard, index))) {
            let seed = (2 * shard.0 as usize + version) * VALUE_COUNT + index;
            let (partition, value) = (cluster.find_partition(shard), encode_document(&draw_text(seed, VALUE_BYTES)));
            cluster.import_batch(shard, vec![Record { partition, key: index.to_string(), value }]);
            cluster.run_with_checkpoints(Duration::from_millis(20));
        }
    };
    import_version(&mut cluster, 0);
    let node = cluster.get_member(VOTER).node.take();
    cluster.run_with_checkpoints(Duration::from_secs(3));
    import_version(&mut cluster, 1);
    cluster.set_free_bytes(VOTER, DISK_RESERVE_BYTES * 3 / 4 + (VALUE_COUNT * VALUE_BYTES) as u64 * 7 / 4);
    cluster.get_member(VOTER).node = node;
    cluster.run_with_checkpoints(Duration::from_secs(20));
    assert_eq!(cluster.get_node_status(VOTER).counters["snapshots_installed"], 3);
}
