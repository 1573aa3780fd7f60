//! Work that must not block the core's thread, and the limits and failures of long stops.

use meshvm_protocol::{JobRequest, RecordQuery, RecordRequest, RecordResponse, Status};

use super::programs::DATA_SHARD;
use super::requests::build_record;
use super::*;

#[test]
fn stop_that_exceeds_the_slice_timeout_has_the_same_outcome_on_a_worker() {
    let [inline, moved] = [None, Some(Duration::ZERO)].map(|slice_timeout| {
        let mut cluster = Cluster::initialize(2, Config { slice_timeout, ..Config::default() });
        cluster.launch_job(1, 1, "", "hop(data)\nreturn sum(len(str(index)) for index in range(3000))");
        cluster.finish_programs(1);
        (cluster.sum_counter("tasks_started"), cluster.read_outcome(1))
    });
    assert_eq!((inline.0, moved.0, inline.1.status), (0, 1, Status::Completed));
    assert_eq!(inline.1, moved.1);
}

/// Returns a cluster whose files have a record for every tenth of the keys up to `key_count`.
fn store_old_values(key_count: u64) -> Cluster {
    let mut cluster = Cluster::initialize(2, Config::default());
    let partition = cluster.find_partition(DATA_SHARD);
    let records = (0..key_count).step_by(10).map(|index| build_record(&partition, &index.to_string(), 0));
    cluster.import_batch(DATA_SHARD, records.collect());
    cluster.force_checkpoints();
    cluster
}

#[test]
fn many_writes_wait_for_their_old_values_without_blocking() {
    for (header, result_count) in [("", 0), ("@atomic", 1)] {
        let mut cluster = store_old_values(20_000);
        cluster.launch_job(1, 1, header, "hop(data)\nfor index in range(20_000): put(str(index), 1)");
        cluster.run_until(|cluster| cluster.sum_counter("tasks_started") == 1, |_, _, _| true);
        let leader = cluster.find_leader(DATA_SHARD).unwrap();
        let disk = cluster.get_member(leader).disk.clone();
        disk.get_record_directory().evict_pages();
        cluster.run_tasks();
        cluster.run_for(Duration::from_millis(200), |_, _, _| true);
        assert_eq!(["disk_waits", "results_committed"].map(|name| cluster.sum_counter(name)), [1, result_count]);

        let last_load = disk.0.borrow().last_load;
        cluster.pass_input(leader, Input::PagesLoaded(last_load));
        cluster.run_until_result_count(1);
        assert_first_record(&mut cluster, "0");
    }
}

const LARGE_WRITE_COUNT: u64 = 60_000;

/// Returns the percentage of the prefetches, and that of the reads, of a large commit that its largest step has.
fn measure_commit_steps(header: &str) -> [u64; 2] {
    let mut cluster = store_old_values(LARGE_WRITE_COUNT);
    cluster.launch_job(
        1,
        1,
        header,
        &format!("hop(data)\nfor index in range({LARGE_WRITE_COUNT}): put(str(index), 1)"),
    );
    cluster.run_until(|cluster| cluster.sum_counter("tasks_started") == 1, |_, _, _| true);
    let leader = cluster.find_leader(DATA_SHARD).unwrap();
    let disk = cluster.get_member(leader).disk.clone();
    cluster.run_tasks();
    let take_counts = || {
        let disk = disk.0.borrow();
        let reads = &mut *disk.reads.lock();
        [&mut reads.non_blocking_read_count, &mut reads.blocking_read_count].map(std::mem::take)
    };
    take_counts();
    let mut counts = Vec::new();
    for _ in 0..200 {
        cluster.step_nodes(|_, _, _| true);
        counts.push(take_counts());
    }
    assert_eq!(cluster.sum_counter("results_committed"), 1);
    assert_first_record(&mut cluster, "0");
    [0, 1].map(|kind| {
        let step_counts = counts.iter().map(|counts| counts[kind]);
        100 * step_counts.clone().max().unwrap() / step_counts.sum::<u64>()
    })
}

#[test]
fn large_commit_prefetches_in_several_steps() {
    for header in ["", "@atomic"] {
        let [prefetch_percentage, _] = measure_commit_steps(header);
        assert!((1..50).contains(&prefetch_percentage), "{prefetch_percentage}");
    }
}

#[test]
#[should_panic(expected = "one step has read most old values")]
fn large_commit_reads_its_old_values_in_several_steps() {
    assert!(measure_commit_steps("")[1] < 50, "one step has read most old values");
}

fn assert_first_record(cluster: &mut Cluster, key: &str) {
    let partition = cluster.find_partition(DATA_SHARD);
    let query = RecordQuery::for_partition(&partition, "", None, Some(1));
    let response = cluster.call_shard(DATA_SHARD, ShardRequest::Records(RecordRequest::ReadRecords(query)));
    let Response::Records(RecordResponse::Records { records, .. }) = response else {
        panic!("ReadRecords returned {response:?}")
    };
    assert_eq!(records, [build_record(&partition, key, 1)]);
}

#[test]
fn long_partition_name_limits_the_number_of_writes() {
    let mut cluster = Cluster::initialize(2, Config::default());
    cluster.launch_job(1, 1, "@atomic", "hop('p' * 512)\nfor _ in range(70_000): delete('key')");
    cluster.finish_programs(1);
    let outcome = cluster.read_outcome(1);
    assert_eq!((outcome.usage.write_count, &outcome.error.unwrap().type_name[..]), (65_536, "ValueError"));
}

#[test]
fn stops_wait_while_their_module_does_not_fit_and_then_run_without_a_worker() {
    let mut cluster = Cluster::initialize(2, Config { memory_budget_bytes: 32 << 20, ..Config::default() });
    let body = "hop(data)\nwhile get('key') is None: hop(data)\nreturn TEXT[0]";
    (1..=2).for_each(|job| cluster.launch_job_at(programs::HOME, job, 1, &format!("TEXT = '{job}' * 8_400_000"), body));
    cluster.run_until(|cluster| cluster.sum_gauge("suspended_stop_bytes") > 0, |_, _, _| true);
    cluster.import_record(&cluster.find_partition(programs::DATA_SHARD), "key", 1);
    cluster.run_until_result_count(2);
    assert_eq!(cluster.sum_counter("tasks_started"), 0);
}

impl Cluster {
    /// Sends the first batch of a new import, and runs until it is deferred.
    fn send_deferred_batch(&mut self, records: Vec<meshvm_protocol::Record>) {
        let deferred_count = self.sum_counter("writers_deferred") + 1;
        let response =
            self.call_shard(DATA_SHARD, ShardRequest::Records(RecordRequest::OpenImport { nonce: deferred_count }));
        let Response::Records(RecordResponse::ImportOpened { import_id }) = response else {
            panic!("OpenImport returned {response:?}")
        };
        let request = Request::Shard(
            DATA_SHARD,
            ShardRequest::Records(RecordRequest::Import { import_id, batch_index: 0, known_index: 0, records }),
        );
        self.pass_input(
            self.find_leader(DATA_SHARD).unwrap(),
            Input::Request { id: RequestId(1 + deferred_count), request },
        );
        self.run_until(|cluster| cluster.sum_counter("writers_deferred") == deferred_count, |_, _, _| true);
    }

    /// Launches a long stop that reads `key` of `partition`, and outdates its run. The tasks of other jobs keep running.
    fn launch_outdated_stop(&mut self, job: u64, partition: &str) {
        let (leader, task_count) = (self.find_leader(DATA_SHARD).unwrap(), self.sum_counter("tasks_started"));
        let other_tasks = std::mem::take(&mut self.get_member(leader).tasks);
        self.launch_job(job, 1, "", &format!("hop('{partition}')\nget('key')\nfor _ in range(2_000_000): pass"));
        self.run_until(|cluster| cluster.sum_counter("tasks_started") > task_count, |_, _, _| true);
        self.import_record(partition, "key", 1);
        self.run_tasks();
        self.get_member(leader).tasks.extend(other_tasks);
        self.run_for(Duration::from_millis(100), |_, _, _| true);
    }
}

#[test]
fn short_writer_outdates_a_long_stop_once_and_waits_for_its_repeat() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let list_counts = |cluster: &Cluster| {
        ["tasks_started", "tasks_outdated", "writers_deferred", "results_committed"]
            .map(|name| cluster.sum_counter(name))
    };
    let body = "hop(data)\nvalue = get('key')\nfor _ in range(2_000_000): pass\nput('key', [value])";
    cluster.launch_job(1, 1, "", body);
    for (job, expected_counts) in [(2, [1, 0, 0, 1]), (3, [2, 1, 1, 1])] {
        cluster.run_until(|cluster| cluster.sum_counter("tasks_started") == expected_counts[0], |_, _, _| true);
        cluster.launch_job(job, 1, "", &format!("hop(data)\nvalue = get('key')\nput('key', {job})\nprint(value)"));
        cluster.run_for(Duration::from_millis(200), |_, _, _| true);
        assert_eq!(list_counts(&cluster), expected_counts);
        cluster.run_tasks();
    }
    cluster.run_until_result_count(3);
    assert_eq!(list_counts(&cluster), [2, 1, 1, 3]);
    assert_eq!(cluster.read_outcome(3).output, "[2]\n");
}

#[test]
fn writers_that_wait_for_a_long_stop_leave_the_inbox_to_other_jobs() {
    let mut cluster = Cluster::initialize(2, Config { memory_budget_bytes: 16 << 20, ..Config::default() });
    cluster.launch_outdated_stop(1, &cluster.find_partition(DATA_SHARD));
    let body = "items = [index ** 0.37 for index in range(13_000)]\nhop(data)\nput('key', len(items))";
    (2..42).for_each(|job| cluster.launch_job(job, 1, "", body));
    cluster.run_for(Duration::from_secs(2), |_, _, _| true);
    cluster.launch_job(42, 1, "", "hop(data)\nput('other', 1)");
    cluster.run_until_result_count(1);
    cluster.call_shard(DATA_SHARD, ShardRequest::Jobs(JobRequest::CancelJob { job: meshvm_protocol::JobNumber(41) }));
    cluster.run_until_result_count(2);
    assert_eq!([41, 42].map(|job| cluster.read_outcome(job).status), [Status::Cancelled, Status::Completed]);
    cluster.run_for(Duration::from_millis(500), |_, _, _| true);
    cluster.run_tasks();
    cluster.run_for(Duration::from_millis(100), |_, _, message| message.kind() != "state_request");
    let (requested_bytes, link_queue_bytes) = (cluster.sum_gauge("inbox_bytes"), 1 << 20);
    assert!((1..link_queue_bytes / 2).contains(&requested_bytes), "{requested_bytes}");
    cluster.finish_programs(42);
}

#[test]
fn waiting_import_does_not_delay_an_outdated_stop_of_another_partition() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let (map, partition) = (cluster.build_map(), cluster.find_partition(DATA_SHARD));
    cluster.launch_outdated_stop(1, &partition);
    cluster.send_deferred_batch(vec![build_record(&partition, "key", 2)]);
    let other = (0..).map(|index| format!("other/{index}")).find(|name| map.locate_partition(name) == DATA_SHARD);
    cluster.launch_outdated_stop(2, &other.unwrap());
    assert_eq!(cluster.sum_counter("tasks_started"), 4);
}

#[test]
fn outdated_stop_precedes_later_batches_that_wait_for_another_partition() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let (map, partition) = (cluster.build_map(), cluster.find_partition(DATA_SHARD));
    let other =
        (0..).map(|index| format!("other/{index}")).find(|name| map.locate_partition(name) == DATA_SHARD).unwrap();
    let records = vec![build_record(&partition, "key", 2), build_record(&other, "imported", 2)];
    cluster.launch_outdated_stop(1, &partition);
    cluster.send_deferred_batch(records.clone());
    cluster.launch_outdated_stop(2, &other);
    cluster.run_for(Duration::from_secs(2), |_, _, _| true);
    cluster.send_deferred_batch(records);
    assert_eq!(cluster.sum_counter("tasks_started"), 3);
    // Only the first batch reaches its timeout.
    cluster.run_for(Duration::from_secs(3), |_, _, _| true);
    assert_eq!(cluster.sum_counter("tasks_started"), 4);
}

#[test]
fn endless_stop_does_not_block_the_other_long_stops_of_its_job() {
    let mut cluster = Cluster::initialize(2, Config::default());
    cluster.launch_job(1, 40, "", "hop(data)\nfor _ in range(2_000_000): pass");
    cluster.run_until(|cluster| cluster.sum_counter("tasks_started") == 1, |_, _, _| true);
    let leader = cluster.find_leader(DATA_SHARD).unwrap();
    let _endless_task = cluster.get_member(leader).tasks.pop();
    cluster.finish_programs(39);
}

#[test]
#[should_panic(expected = "the batch has lost its age")]
fn repeated_batch_precedes_later_outdated_stops_for_a_limited_time() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let (map, partition) = (cluster.build_map(), cluster.find_partition(DATA_SHARD));
    let other =
        (0..).map(|index| format!("other/{index}")).find(|name| map.locate_partition(name) == DATA_SHARD).unwrap();
    let Response::Records(RecordResponse::ImportOpened { import_id }) =
        cluster.call_shard(DATA_SHARD, ShardRequest::Records(RecordRequest::OpenImport { nonce: 9 }))
    else {
        panic!("the import is not open")
    };
    let records = vec![build_record(&partition, "key", 2), build_record(&other, "imported", 2)];
    let batch = ShardRequest::Records(RecordRequest::Import { import_id, batch_index: 0, known_index: 0, records });
    cluster.launch_outdated_stop(1, &partition);
    cluster.call_shard(DATA_SHARD, batch.clone());
    cluster.launch_outdated_stop(2, &other);
    let task_counts = [(); 5].map(|()| {
        cluster.call_shard(DATA_SHARD, batch.clone());
        cluster.run_for(Duration::from_millis(100), |_, _, _| true);
        cluster.sum_counter("tasks_started")
    });
    assert_eq!(task_counts, [3, 3, 3, 4, 4], "the batch has lost its age");
}
