//! Cancellations and deletions on full disks. Each step asserts that no node exceeds its disk, also within a checkpoint.

use meshvm_protocol::{
    FeedRequest, FeedTable, JobNumber, JobProgress, JobRequest, JobResponse, RecordQuery, RecordRequest,
    RecordResponse, RequestError, Status, TraceRequest, TraceResponse, read_trace,
};

use super::feeds::build_installation;
use super::full_disks::LARGE_DISK_BYTES;
use super::lost_disks::create_job;
use super::programs::{DATA_SHARD, HOME};
use super::schedules::build_pause;
use super::*;
use crate::workload::decode_document;

const PAUSED_FREE_BYTES: u64 = DISK_RESERVE_BYTES * 7 / 16;
const DRAW_NUMBERS: &str = "
def draw_numbers(state, count):
    numbers = []
    for _ in range(count):
        state = (state + 1) * 48271 % 2147483647
        numbers.append(state)
    return numbers
";

impl Cluster {
    fn fill_disks(&mut self, free_bytes: u64) {
        ALL_NODES.into_iter().for_each(|id| self.set_free_bytes(id, free_bytes));
        self.run_with_checkpoints(Duration::from_millis(200));
    }

    fn measure_disks(&self) -> [u64; 3] {
        self.copy_disks().map(|image| image.measure_bytes())
    }

    /// Repeats `request` while it is `Busy` or finds no leader.
    #[track_caller]
    fn repeat_request(&mut self, shard: ShardId, request: JobRequest) -> Response {
        let deadline = self.now + Duration::from_secs(60);
        loop {
            let replicas = || ALL_NODES.map(|id| (self.get_replica(id), self.get_shard_replica(id, shard)));
            assert!(self.now < deadline, "{request:?} waits for ever at {:?}", replicas());
            let Some(leader) = self.find_leader(shard) else {
                self.run_with_checkpoints(STEP_DURATION);
                continue;
            };
            let id = RequestId(self.now.as_micros() as u64);
            let request = Request::Shard(shard, ShardRequest::Jobs(request.clone()));
            self.pass_input(leader, Input::Request { id, request });
            while !self.responses.contains_key(&id) {
                assert!(self.now < deadline, "shard {shard} does not answer");
                self.run_with_checkpoints(STEP_DURATION);
            }
            match self.responses.remove(&id).unwrap() {
                Response::Error(RequestError::Busy { .. } | RequestError::NotLeader { .. }) => {}
                response => return response,
            }
        }
    }

    /// Sends `request` to both shards until all programs of its job have ended.
    #[track_caller]
    fn end_programs(&mut self, request: JobRequest) -> JobProgress {
        let deadline = self.now + Duration::from_secs(60);
        loop {
            self.repeat_request(DATA_SHARD, request.clone());
            let response = self.repeat_request(HOME, request.clone());
            let Response::Jobs(JobResponse::JobProgress(progress)) = response else { panic!("{response:?}") };
            if progress.finished_count() == progress.launched_count {
                return progress;
            }
            assert!(self.now < deadline, "{request:?} has left {progress:?}");
            self.run_with_checkpoints(Duration::from_millis(100));
        }
    }

    #[track_caller]
    fn delete_job(&mut self, job: u64) {
        let job = JobNumber(job);
        self.end_programs(JobRequest::CloseJob { job });
        for shard in [DATA_SHARD, HOME] {
            assert_eq!(self.repeat_request(shard, JobRequest::PurgeJob { job }), Response::Done);
        }
    }

    #[track_caller]
    fn assert_no_temporary_keys(&mut self) {
        self.run_with_checkpoints(Duration::from_secs(10));
        assert_eq!(self.list_temporary_keys(), []);
    }

    fn restart_nodes(&mut self) {
        for id in ALL_NODES {
            self.get_member(id).unwritten_checkpoint = None;
            self.start_node(id);
        }
        self.run_with_checkpoints(Duration::from_secs(5));
    }

    /// Jobs 1 and 2 write in turns, so each page of the history has a small block of job 2. All of it is in the store.
    fn interleave_histories(&mut self) {
        let large_writes =
            "for index in range(900):\n    hop(data)\n    put('large', draw_numbers(index, 40))\n    hop(home)";
        // With another period, few entries have writes of both jobs.
        let small_writes =
            "for index in range(600):\n    hop(data)\n    put('small', index)\n    hop(home)\n    hop(home)";
        self.launch_job(1, 1, DRAW_NUMBERS, large_writes);
        self.launch_job(2, 1, "", small_writes);
        while self.sum_counter("results_committed") < 2 {
            self.run_with_checkpoints(Duration::from_millis(100));
        }
        self.store_memtables();
    }

    fn request_checkpoints(&mut self) {
        for id in ALL_NODES {
            self.pass_input(id, Input::Request { id: RequestId(1), request: Request::CompactStore });
        }
    }

    fn store_memtables(&mut self) {
        self.run_with_checkpoints(Duration::from_secs(2));
        self.request_checkpoints();
        self.run_with_checkpoints(Duration::from_millis(200));
    }

    /// Its first program has finished, and the others are queued in the store.
    fn queue_programs(&mut self, program_count: usize, header: &str) {
        self.launch_job(1, 1, header, "return 1");
        self.run_until_result_count(1);
        self.schedule_job(1, build_pause(1, true));
        self.launch_job(1, program_count, header, "return 1");
        self.store_memtables();
    }
}

/// Its checkpoints keep no log for followers, so a later one frees nothing by itself.
fn initialize_cluster() -> Cluster {
    let mut cluster = Cluster::initialize(2, Config { retained_log_bytes: 1, ..Config::default() });
    cluster.members.iter_mut().for_each(|member| member.disk_capacity = Some(LARGE_DISK_BYTES));
    ["first", "second"].into_iter().for_each(|name| _ = create_job(&mut cluster, name));
    cluster
}

#[test]
fn job_and_feed_with_scattered_history_are_deleted_on_full_disks() {
    for has_feed in [false, true] {
        let mut cluster = initialize_cluster();
        if has_feed {
            cluster.call_feed(build_installation(1, false, None));
        }
        cluster.interleave_histories();
        cluster.fill_disks(DISK_RESERVE_BYTES / 4);
        cluster.delete_job(2);
        if has_feed {
            cluster.call_feed(FeedRequest::InstallTable(FeedTable { version: 2, ..FeedTable::default() }));
        }
        cluster.run_with_checkpoints(Duration::from_secs(10));
        cluster.delete_job(1);
        cluster.assert_no_temporary_keys();
        assert_eq!(cluster.count_partition_records(), 2);
    }
}

/// The log has a whole deletion, whose pages are many times the free space.
#[test]
fn nearly_full_node_starts_serves_and_deletes() {
    let mut cluster = initialize_cluster();
    cluster.interleave_histories();
    cluster.delete_job(2);
    ALL_NODES.into_iter().for_each(|id| cluster.set_free_bytes(id, DISK_RESERVE_BYTES / 8));
    let old_sizes = cluster.measure_disks();
    cluster.restart_nodes();
    assert_eq!(cluster.count_partition_records(), 2);
    cluster.delete_job(1);
    cluster.assert_no_temporary_keys();
    assert!(cluster.measure_disks().iter().zip(old_sizes).all(|(&new_size, old_size)| new_size < old_size / 2));
}

#[test]
fn restart_after_a_partial_checkpoint_loses_and_revives_no_key() {
    let mut cluster = initialize_cluster();
    cluster.queue_programs(500, "");
    cluster.end_programs(JobRequest::CancelJob { job: JobNumber(1) });
    // These blocks and launches are only in the log.
    cluster.launch_job(2, 300, "", "hop(data)\nput('key', 1)");
    cluster.run_until_result_count(800);
    cluster.delete_job(1);
    ALL_NODES.into_iter().for_each(|id| cluster.set_free_bytes(id, PAUSED_FREE_BYTES * 2));
    let mut partial_count = 0;
    while partial_count < 9 {
        assert!(cluster.now < Duration::from_secs(60), "{partial_count} partial checkpoints were written");
        cluster.step_nodes(|_, _, _| true);
        for id in ALL_NODES {
            if cluster.get_member(id).unwritten_checkpoint.as_ref().is_some_and(Checkpoint::is_partial) {
                partial_count += 1;
                cluster.write_checkpoints(&[id]);
            }
        }
    }
    cluster.members.iter_mut().for_each(|member| member.disk_capacity = Some(LARGE_DISK_BYTES));
    cluster.restart_nodes();
    let progress = cluster.end_programs(JobRequest::GetJobProgress { job: JobNumber(2) });
    assert_eq!(progress.finished_counts[&Status::Completed], 300);
    cluster.delete_job(2);
    cluster.store_memtables();
    cluster.assert_no_temporary_keys();
}

#[test]
fn queued_programs_are_deleted_in_less_space_than_their_stops_would_take() {
    for header in ["", "@atomic", "def combine(left, right): return left + right"] {
        let mut cluster = initialize_cluster();
        cluster.queue_programs(2500, header);
        cluster.fill_disks(DISK_RESERVE_BYTES / 8);
        let progress = cluster.end_programs(JobRequest::CloseJob { job: JobNumber(1) });
        assert_eq!(progress.finished_counts[&Status::Cancelled], 2499, "with {header:?}");
        cluster.delete_job(1);
        cluster.assert_no_temporary_keys();
    }
}

#[test]
fn program_that_is_cancelled_in_a_range_has_a_result_a_trace_and_its_input() {
    let (mut cluster, job) = (initialize_cluster(), JobNumber(1));
    cluster.queue_programs(300, "");
    cluster.fill_disks(PAUSED_FREE_BYTES);
    let link_bytes = cluster.sum_counter("link_bytes_proposed");
    cluster.end_programs(JobRequest::CancelJob { job });
    assert_eq!(cluster.sum_counter("link_bytes_proposed"), link_bytes);

    let response = cluster.repeat_request(HOME, JobRequest::ReadResults { job, first_index: 1 });
    let Response::Jobs(JobResponse::Results(results, _)) = response else { panic!("{response:?}") };
    assert!(results.iter().all(|result| result.unpack_outcome().unwrap().status == Status::Cancelled));
    let program_ids = Vec::from_iter(results.into_iter().map(|result| result.program_id));
    let response = cluster.repeat_request(HOME, JobRequest::ReadRetainedInputs { job, program_ids });
    assert!(matches!(&response, Response::Jobs(JobResponse::Inputs(inputs)) if inputs.len() == 299), "{response:?}");
    let request = JobRequest::Trace(job, TraceRequest::ReadTraces { first_index: 1 });
    let response = cluster.repeat_request(HOME, request);
    let Response::Jobs(JobResponse::Trace(TraceResponse::Traces(traces))) = response else { panic!("{response:?}") };
    assert_eq!(read_trace(&traces[0].1).count(), 1);
}

#[test]
fn wide_tree_is_cancelled_on_full_disks() {
    const CHILD: &str =
        "from meshvm import map_parallel\ndef write(partition):\n    hop(partition)\n    add('key', 'count', 1)";
    let mut cluster = initialize_cluster();
    cluster.launch_job(1, 1, CHILD, "map_parallel(write, [data] * 10_000)");
    while cluster.sum_counter("children_proposed") == 0 {
        cluster.run_tasks();
        cluster.run_with_checkpoints(STEP_DURATION);
    }
    cluster.run_with_checkpoints(Duration::from_millis(50));
    cluster.schedule_job(1, build_pause(1, true));
    cluster.store_memtables();
    assert!(cluster.sum_counter("stops_committed") < 5000);
    cluster.fill_disks(PAUSED_FREE_BYTES);
    cluster.end_programs(JobRequest::CancelJob { job: JobNumber(1) });
    let outcome = cluster.read_outcome(1);
    assert_eq!(outcome.status, Status::Cancelled);
    let query = RecordQuery::for_partition(&cluster.find_partition(DATA_SHARD), "", None, None);
    let response = cluster.call_shard(DATA_SHARD, ShardRequest::Records(RecordRequest::ReadRecords(query)));
    let Response::Records(RecordResponse::Records { records, .. }) = response else { panic!("{response:?}") };
    assert_eq!(decode_document(&records[0].value)["count"], outcome.usage.write_count);
    cluster.delete_job(1);
    cluster.assert_no_temporary_keys();
}

#[test]
fn joins_wait_for_disk_space_unless_their_job_is_cancelled() {
    const PARENT_COUNT: u64 = 40;
    const CHILD: &str = "from meshvm import map_parallel\ndef run(item):\n    if isinstance(item, int):\n        return draw_numbers(item, 500)\n    hop(item)";
    let is_not_result = |_, _, message: &PeerMessage| !format!("{message:?}").contains("kind: Result");
    for is_cancelled in [false, true] {
        let (mut cluster, header) = (initialize_cluster(), format!("{DRAW_NUMBERS}\n{CHILD}"));
        cluster.launch_job(1, PARENT_COUNT as usize, &header, "return len(map_parallel(run, [data, 1, 2, 3, 4]))");
        cluster.run_for(Duration::from_secs(6), is_not_result);
        cluster.request_checkpoints();
        cluster.run_for(Duration::from_millis(50), is_not_result);
        cluster.write_checkpoints(&ALL_NODES);
        // The last results enter the log in one step, and the disks are full when they are committed.
        for (sender, recipient, message) in std::mem::take(&mut cluster.undelivered) {
            cluster.pass_input(recipient, Input::Message { sender, message });
        }
        cluster.step_nodes(is_not_result);
        cluster.fill_disks(PAUSED_FREE_BYTES);
        cluster.run_with_checkpoints(Duration::from_secs(2));
        assert_eq!(cluster.sum_counter("joins_proposed"), 0);
        let link_bytes = cluster.sum_counter("link_bytes_proposed");
        if is_cancelled {
            cluster.end_programs(JobRequest::CancelJob { job: JobNumber(1) });
            assert!(cluster.sum_counter("link_bytes_proposed") - link_bytes < 1000 * PARENT_COUNT);
        } else {
            cluster.fill_disks(LARGE_DISK_BYTES);
            let progress = cluster.end_programs(JobRequest::GetJobProgress { job: JobNumber(1) });
            assert_eq!(progress.finished_counts[&Status::Completed], PARENT_COUNT);
        }
    }
}

#[test]
fn leader_without_space_resigns_and_the_others_serve() {
    let mut cluster = initialize_cluster();
    let leader = cluster.find_leader(DATA_SHARD).unwrap();
    cluster.set_free_bytes(leader, DISK_RESERVE_BYTES / 100);
    cluster.call_shard(DATA_SHARD, ShardRequest::Jobs(JobRequest::GetJobProgress { job: JobNumber(1) }));
    cluster.run_with_checkpoints(Duration::from_secs(5));
    assert_ne!(cluster.find_leader(DATA_SHARD), Some(leader));
    assert_eq!(cluster.count_partition_records(), 0);
}

#[test]
fn step_of_a_purge_reads_a_bounded_part_of_the_results() {
    let (mut cluster, job) = (initialize_cluster(), JobNumber(1));
    cluster.launch_job(1, 600, DRAW_NUMBERS, "return draw_numbers(1, 800)");
    cluster.run_until_result_count(600);
    cluster.store_memtables();
    cluster.end_programs(JobRequest::CloseJob { job });
    let response = cluster.call_shard(HOME, ShardRequest::Jobs(JobRequest::PurgeJob { job }));
    assert!(matches!(response, Response::Error(RequestError::Busy { progress: Some(_), .. })), "{response:?}");
    cluster.delete_job(1);
    cluster.assert_no_temporary_keys();
}

/// Each result and its retained input take more space than the launch.
#[test]
#[should_panic(expected = "CancelJob { job: JobNumber(1) } has left")]
fn cancellation_of_any_number_of_queued_programs_fits_a_paused_disk() {
    let mut cluster = initialize_cluster();
    cluster.queue_programs(2500, "");
    cluster.fill_disks(DISK_RESERVE_BYTES / 4);
    cluster.end_programs(JobRequest::CancelJob { job: JobNumber(1) });
}

/// Twice the entry exceeds the free space, and the earlier import is too small for a checkpoint.
#[test]
fn large_entry_waits_only_for_a_checkpoint_that_is_due() {
    let mut cluster = initialize_cluster();
    cluster.fill_disks(3 * DISK_RESERVE_BYTES);
    cluster.import_values(5);
    cluster.launch_job(
        1,
        1,
        DRAW_NUMBERS,
        "hop(data)\nfor key in range(6):\n    put(str(key), draw_numbers(key, 10_000))",
    );
    for _ in 0..50 {
        cluster.run_tasks();
        cluster.run_with_checkpoints(Duration::from_millis(100));
    }
    assert_eq!(cluster.sum_counter("stops_committed"), 1);
}

/// B1491: only a snapshot can free the replica, and its chunks must leave 3/4 of the reserve.
#[test]
#[should_panic(expected = "the node has kept the deleted job")]
fn full_node_that_missed_a_deletion_frees_its_space() {
    assert!(measure_missed_deletion(PAUSED_FREE_BYTES) < 0.5, "the node has kept the deleted job");
}

#[test]
fn node_with_space_that_missed_a_deletion_frees_it_by_a_snapshot() {
    assert!(measure_missed_deletion(2 * DISK_RESERVE_BYTES) < 0.5);
}

/// Returns the fraction of its disk usage that a node keeps, if it returns with `free_bytes` after the deletion of all jobs.
fn measure_missed_deletion(free_bytes: u64) -> f64 {
    let mut cluster = initialize_cluster();
    cluster.interleave_histories();
    let measure_disk = |cluster: &mut Cluster| cluster.get_member(VOTER).disk.0.borrow().image.measure_bytes();
    let old_bytes = measure_disk(&mut cluster);
    let node = cluster.get_member(VOTER).node.take();
    cluster.run_with_checkpoints(Duration::from_secs(5));
    for job in [1, 2] {
        cluster.delete_job(job);
    }
    cluster.run_with_checkpoints(Duration::from_secs(2));
    for id in [FIRST_LEADER, CANDIDATE] {
        cluster.pass_input(id, Input::Request { id: RequestId(1), request: Request::CompactStore });
    }
    cluster.run_with_checkpoints(Duration::from_secs(2));
    cluster.set_free_bytes(VOTER, free_bytes);
    cluster.get_member(VOTER).node = node;
    cluster.run_with_checkpoints(Duration::from_secs(30));
    measure_disk(&mut cluster) as f64 / old_bytes as f64
}
