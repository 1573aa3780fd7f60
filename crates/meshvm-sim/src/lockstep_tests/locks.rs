//! Stops and reads that wait for the locks of atomic programs.

use std::num::NonZeroU32;

use meshvm_protocol::{
    Budget, HistoryRequest, JobNumber, JobRequest, Record, RecordQuery, RecordRequest, RecordResponse, RequestError,
    Status, UndoMode, UndoRequest,
};

use super::programs::{DATA_SHARD, HOME};
use super::requests::build_record;
use super::*;

const READ: RequestId = RequestId(2);
/// A long stop, which lasts until the test calls `run_tasks`.
const LONG_STOP: &str = "hop(home)\nfor _ in range(2_000_000): pass";

impl Cluster {
    /// Launches an atomic program that runs `before` on the data partition, makes a long stop, and runs `after`.
    fn launch_holder(&mut self, job: u64, before: &str, after: &str) {
        let task_count = self.sum_counter("tasks_started");
        self.launch_job(job, 1, "@atomic", &format!("hop(data)\n{before}\n{LONG_STOP}\n{after}"));
        self.run_until(|cluster| cluster.sum_counter("tasks_started") > task_count, |_, _, _| true);
    }

    pub(super) fn sum_gauge(&self, name: &str) -> u64 {
        self.members.iter().flat_map(|member| &member.node).map(|node| node.get_status().gauges[name]).sum()
    }

    fn build_import(&mut self, nonce: u64, records: Vec<Record>) -> ShardRequest {
        let response = self.call_shard(DATA_SHARD, ShardRequest::Records(RecordRequest::OpenImport { nonce }));
        let Response::Records(RecordResponse::ImportOpened { import_id }) = response else {
            panic!("OpenImport returned {response:?}")
        };
        ShardRequest::Records(RecordRequest::Import { import_id, batch_index: 0, known_index: 0, records })
    }

    /// Lets `request` time out behind a reader of `key`. A younger reader must stay blocked until the repeat has written.
    fn check_claim_survives_timeout(&mut self, request: ShardRequest) {
        let result_count = self.sum_counter("results_committed");
        self.launch_holder(10, "get('key')", "");
        let response = self.call_shard(DATA_SHARD, request.clone());
        assert!(format!("{response:?}").contains("has locked key"), "{response:?}");
        self.launch_job(11, 1, "@atomic", "hop(data)\nreturn get('key')");
        self.launch_job(12, 1, "@atomic", "hop(data)\nput('other', 1)");
        self.run_until_result_count(result_count + 1);
        self.run_for(Duration::from_millis(300), |_, _, _| true);
        assert_eq!(self.sum_gauge("blocked_stops"), 1);
        self.run_tasks();
        self.run_until_result_count(result_count + 2);
        let response = self.call_shard(DATA_SHARD, request);
        assert!(!matches!(response, Response::Error(_)), "{response:?}");
        self.run_for(Duration::from_millis(300), |_, _, _| true);
        assert_eq!(self.sum_counter("results_committed"), result_count + 3);
    }

    fn begin_scan(&mut self) {
        let query = RecordQuery::for_partition(&self.find_partition(DATA_SHARD), "", None, None);
        let request = Request::Shard(DATA_SHARD, ShardRequest::Records(RecordRequest::ReadRecords(query)));
        self.pass_input(self.find_leader(DATA_SHARD).unwrap(), Input::Request { id: READ, request });
    }
}

#[test]
fn deferred_read_has_each_commit_on_which_its_records_depend() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let [data, home] = [ShardId(1), ShardId(2)].map(|shard| cluster.find_partition(shard));
    for (partition, key) in [(&data, "copy"), (&data, "count"), (&home, "count")] {
        cluster.import_record(partition, key, 0);
    }
    cluster.launch_holder(1, "put('other', 1)", "");
    let copy = "hop(home)\nwhile get('count') == 0: hop(home)\nhop(data)\nput('copy', 1)";
    cluster.launch_job(2, 1, "", copy);
    let increment = "for _ in range(3): hop(home)\nput('count', 1)\nhop(data)\nput('count', 1)";
    cluster.launch_job(3, 1, "@atomic", increment);
    cluster.begin_scan();

    let lacks = |message: &PeerMessage, text| !format!("{message:?}").contains(text);
    cluster.run_until(
        |cluster| cluster.sum_counter("results_committed") == 2,
        |_, _, message| lacks(message, "kind: Decision") && lacks(message, "CommitQuery"),
    );
    cluster.run_for(Duration::from_millis(300), |_, _, message| lacks(message, "kind: Decision"));
    cluster.run_until(|cluster| cluster.responses.contains_key(&READ), |_, _, _| true);
    let Response::Records(RecordResponse::Records { records, .. }) = &cluster.responses[&READ] else {
        panic!("the read has failed")
    };
    let states = [0, 1].map(|value| Vec::from(["copy", "count"].map(|key| build_record(&data, key, value))));
    assert!(states.contains(records), "{records:?}");
}

#[test]
fn read_ends_while_the_locks_of_writers_overlap_without_a_break() {
    let mut cluster = Cluster::initialize(2, Config::default());
    for job in 1..=60 {
        cluster.launch_job(job, 1, "@atomic", &format!("hop(data)\nput('{job}', 1)\nfor _ in range(5): hop(home)"));
        if job == 20 {
            cluster.begin_scan();
        }
    }
    assert!(matches!(cluster.responses.get(&READ), Some(Response::Records(RecordResponse::Records { .. }))));
    cluster.run_until_result_count(60);
}

#[test]
fn waiting_states_do_not_exclude_their_holder_under_memory_pressure() {
    let memory_budget_bytes = 16 << 20;
    let mut cluster = Cluster::initialize(2, Config { memory_budget_bytes, ..Config::default() });
    cluster.launch_holder(1, "get('key')", "hop(data)");
    for job in 2..6 {
        cluster.launch_job(
            job,
            10,
            "",
            "items = [index ** 0.37 for index in range(8000)]\nhop(data)\nput('key', len(items))",
        );
    }
    cluster.run_until(|cluster| cluster.sum_gauge("blocked_stops") == 40, |_, _, _| true);
    cluster.pass_input(cluster.find_leader(DATA_SHARD).unwrap(), Input::MemoryMeasured(memory_budget_bytes));
    cluster.finish_programs(41);
}

#[test]
fn bounds_of_scans_count_toward_the_size_of_a_transaction() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let body = "hop(data)\nfor index in range(20_000): scan('', start_after='k' * 1000 + str(index))";
    cluster.launch_job(1, 1, "@atomic", body);
    cluster.finish_programs(1);
    assert_eq!(cluster.read_outcome(1).error.map(|error| error.type_name).as_deref(), Some("TransactionTooLarge"));
}

#[test]
fn transaction_with_too_many_writes_keeps_its_output() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let body = "for stop in range(2):\n hop(data)\n print(stop)\n for key in 'abc': put(key, 'x' * 3_000_000)";
    for (job, last_line) in [(1, ""), (2, "hop(home)")] {
        cluster.launch_job(job, 1, "@atomic", &format!("{body}\n{last_line}"));
        cluster.finish_programs(job);
        let outcome = cluster.read_outcome(job);
        assert_eq!([outcome.error.unwrap().type_name, outcome.output], ["TransactionTooLarge", "0\n1\n"]);
    }
}

#[test]
fn lost_attempt_takes_nothing_from_the_budgets_and_the_last_attempt_keeps_its_output() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let body = "print('started')\nhop(data)\nget('second')\nhop(data)\nget('first')";
    let write_keys = ["put('first', 1)", "hop(data)\nput('second', 1)"];
    cluster.launch_holder(1, write_keys[0], write_keys[1]);
    cluster.finish_programs(1);
    cluster.launch_job(2, 1, "@atomic", body);
    cluster.finish_programs(2);
    let expected = cluster.read_outcome(2);
    let budget = Budget { gas: expected.usage.gas_used, hops: expected.usage.hop_count };

    cluster.launch_holder(3, write_keys[0], write_keys[1]);
    let limits = [(budget, None), (Budget { gas: budget.gas - 1, ..budget }, None), (budget, NonZeroU32::new(1))];
    (4..).zip(limits).for_each(|(job, limits)| cluster.launch_job_with_limits(HOME, job, 1, "@atomic", body, limits));
    cluster.run_until(|cluster| cluster.sum_gauge("blocked_stops") == 3, |_, _, _| true);
    cluster.finish_programs(6);
    let [completed, exhausted, lost] = [4, 5, 6].map(|job| cluster.read_outcome(job));
    assert_eq!([&completed, &exhausted].map(|outcome| outcome.attempts.unwrap().attempt_count), [2, 2]);
    assert_eq!((completed.status, completed.usage), (Status::Completed, expected.usage));
    assert_eq!((exhausted.status, exhausted.usage.gas_used), (Status::GasExhausted, budget.gas - 1));
    assert_eq!((lost.status, lost.output), (Status::Conflict, expected.output));
}

#[test]
#[should_panic(expected = "the output has reads from before and after one commit")]
fn output_of_a_lost_attempt_has_consistent_reads() {
    let mut cluster = Cluster::initialize(3, Config::default());
    let hop_to_other = format!("hop({:?})", cluster.find_partition(ShardId(3)));
    cluster.launch_holder(1, "", &format!("hop(data)\nput('first', 1)\n{hop_to_other}\nput('second', 1)"));
    // The holder wounds this program, and commits, during these hops.
    let delay = format!("{LONG_STOP}\nfor _ in range(100): hop(home); {hop_to_other}");
    let body = format!("hop(data)\nprint(get('first'))\n{delay}\nprint(get('second'))");
    cluster.launch_job_with_limits(HOME, 2, 1, "@atomic", &body, (Budget::default(), NonZeroU32::new(1)));
    cluster.run_until(|cluster| cluster.sum_counter("tasks_started") == 2, |_, _, _| true);
    cluster.finish_programs(2);
    assert_ne!(cluster.read_outcome(2).output, "None\n1\n", "the output has reads from before and after one commit");
}

#[test]
fn waiters_claim_only_a_part_of_many_locked_keys() {
    let mut cluster = Cluster::initialize(2, Config { slice_gas: 1_900_000, ..Config::default() });
    let write_keys = "for index in range(4000): put(str(index), 1)";
    cluster.launch_holder(1, write_keys, "");
    let holder_bytes = cluster.sum_gauge("lock_bytes");
    (2..10).for_each(|job| cluster.launch_job(job, 1, "@atomic", &format!("hop(data)\n{write_keys}")));
    cluster.run_until(|cluster| cluster.sum_gauge("blocked_stops") == 8, |_, _, _| true);
    assert!(cluster.sum_gauge("lock_bytes") < 2 * holder_bytes);
    cluster.finish_programs(9);
}

#[test]
fn home_with_a_lagging_priority_clock_wounds_a_program_only_once() {
    let (mut cluster, lagging_home) = (Cluster::initialize(3, Config::default()), ShardId(3));
    cluster.launch_job(1, 50, "@atomic", "hop(data)");
    cluster.run_until_result_count(50);
    cluster.launch_holder(2, "get('key')", "");
    for job in 3..8 {
        cluster.launch_job_at(lagging_home, job, 1, "@atomic", "hop(data)\nput('key', 1)");
        cluster.run_for(Duration::from_millis(300), |_, _, _| true);
        cluster.run_tasks();
        cluster.run_for(Duration::from_millis(300), |_, _, _| true);
    }
    assert_eq!((cluster.sum_counter("attempts_wounded"), cluster.sum_counter("results_committed")), (1, 56));
}

#[test]
fn stop_that_waits_for_a_protected_long_stop_can_be_cancelled() {
    let mut cluster = Cluster::initialize(2, Config::default());
    cluster.launch_job(1, 1, "", "hop(data)\nget('key')\nfor _ in range(2_000_000): pass");
    cluster.run_until(|cluster| cluster.sum_counter("tasks_started") == 1, |_, _, _| true);
    cluster.import_record(&cluster.find_partition(DATA_SHARD), "key", 1);
    cluster.run_tasks();
    cluster.launch_job(2, 1, "", "hop(data)\nput('key', 2)");
    cluster.run_until(|cluster| cluster.sum_counter("writers_deferred") == 1, |_, _, _| true);
    cluster.call_shard(DATA_SHARD, ShardRequest::Jobs(JobRequest::CancelJob { job: JobNumber(2) }));
    cluster.run_until_result_count(1);
    assert_eq!(cluster.read_outcome(2).status, Status::Cancelled);
}

#[test]
fn import_keeps_its_claim_on_a_locked_key_until_its_repeat() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let data = cluster.find_partition(DATA_SHARD);
    let mut request = cluster.build_import(0, ["key", "other"].map(|key| build_record(&data, key, 1)).into());
    if let ShardRequest::Records(RecordRequest::Import { known_index, .. }) = &mut request {
        // Its client is alive, and would confirm the batch after the write of `other`.
        *known_index = u64::MAX;
    }
    cluster.check_claim_survives_timeout(request);
}

#[test]
fn undo_keeps_its_claim_until_its_repeat() {
    let mut cluster = Cluster::initialize(2, Config::default());
    cluster.launch_job(1, 1, "", "hop(data)\nput('key', 1)");
    cluster.run_until_result_count(1);
    cluster.call_shard(DATA_SHARD, ShardRequest::Jobs(JobRequest::CloseJob { job: JobNumber(1) }));
    let request =
        UndoRequest { jobs: vec![JobNumber(1)], mode: UndoMode::Revert, start_after: None, page_bytes: 10_000 };
    cluster.check_claim_survives_timeout(ShardRequest::Jobs(JobRequest::History(HistoryRequest::Undo(request))));
}

#[test]
fn batches_that_wait_for_a_lock_leave_memory_for_other_requests() {
    let mut cluster = Cluster::initialize(2, Config { memory_budget_bytes: 16 << 20, ..Config::default() });
    let data = cluster.find_partition(DATA_SHARD);
    cluster.launch_holder(1, "get('key')", "");
    let value = crate::workload::encode_document(&"x".repeat(100_000));
    let record = Record { value, ..build_record(&data, "key", 0) };
    let requests = Vec::from_iter((0..16).map(|nonce| cluster.build_import(nonce, vec![record.clone()])));
    for (index, request) in (10..).zip(requests) {
        let input = Input::Request { id: RequestId(index), request: Request::Shard(DATA_SHARD, request) };
        cluster.pass_input(cluster.find_leader(DATA_SHARD).unwrap(), input);
        cluster.step_nodes(|_, _, _| true);
    }
    cluster.import_record(&data, "other", 1);
    let Some(Response::Error(RequestError::Busy { retry_after_ms, .. })) = cluster.responses.get(&RequestId(25)) else {
        panic!("the last batch was kept")
    };
    assert!(*retry_after_ms >= 95, "a large batch is repeated after {retry_after_ms} ms");

    // A batch without room still claims its locked key.
    cluster.launch_holder(2, "get('rate')", "");
    let request = cluster.build_import(16, vec![build_record(&data, "rate", 1)]);
    assert!(matches!(cluster.call_shard(DATA_SHARD, request), Response::Error(_)));
    cluster.launch_job(3, 1, "@atomic", "hop(data)\nget('rate')");
    cluster.run_for(Duration::from_millis(300), |_, _, _| true);
    assert_eq!(cluster.sum_gauge("blocked_stops"), 1);
}

#[test]
fn import_keeps_all_its_claims_once_a_younger_reader_has_overtaken_it() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let data = cluster.find_partition(DATA_SHARD);
    let request = cluster.build_import(0, ["1", "2", "3"].map(|key| build_record(&data, key, 1)).into());
    for job in 1..=2 {
        cluster.launch_holder(job, &format!("get('{job}')"), "");
        assert!(matches!(cluster.call_shard(DATA_SHARD, request.clone()), Response::Error(_)));
    }
    cluster.launch_job(3, 1, "@atomic", "hop(data)\nget('3')");
    cluster.run_for(Duration::from_millis(300), |_, _, _| true);
    assert_eq!(cluster.sum_gauge("blocked_stops"), 1);
}

#[test]
fn read_asks_about_many_holders_in_a_few_rounds() {
    let mut cluster = Cluster::initialize(2, Config::default());
    cluster.launch_job(500, 1, "", "hop(data)\nput('total', {'count': 0})");
    cluster.run_until_result_count(1);
    cluster.launch_holder(1, "put('gate', 1)", "");
    // An atomic job starts four programs at first.
    for job in 2..402 {
        cluster.launch_job(job, 4, "@atomic", "hop(data)\nadd('total', 'count', 1)\nhop(home)\nhop(data)\nget('gate')");
    }
    cluster.run_until(|cluster| cluster.sum_gauge("blocked_stops") == 1600, |_, _, _| true);
    cluster.begin_scan();
    cluster.run_for(Duration::from_millis(250), |_, _, _| true);
    assert!(matches!(cluster.responses.get(&READ), Some(Response::Records(RecordResponse::Records { .. }))));
}

#[test]
fn plain_stop_claims_its_key_although_the_memory_for_locks_is_full() {
    let config = Config { memory_budget_bytes: 16 << 20, slice_gas: 1_900_000, ..Config::default() };
    let mut cluster = Cluster::initialize(2, config);
    cluster.launch_holder(
        1,
        "for _ in range(8):\n for index in range(4000): get(f'{_}/{index:0100}')\n hop(data)\nget('large')",
        "",
    );
    cluster.launch_job(4, 20, "", "hop(data)\nput('large', 1)");
    cluster.launch_holder(5, "get('key')", "");
    cluster.launch_job(2, 1, "", "hop(data)\nput('key', 1)");
    cluster.run_for(Duration::from_millis(300), |_, _, _| true);
    assert!(cluster.sum_gauge("lock_bytes") > 2 << 20);
    cluster.launch_job(3, 1, "@atomic", "hop(data)\nassert get('key') == 1");
    cluster.run_for(Duration::from_millis(300), |_, _, _| true);
    cluster.finish_programs(24);
    assert_eq!(cluster.read_outcome(3).status, Status::Completed);
}

#[test]
#[should_panic(expected = "the reader of an unlocked key waits")]
fn import_releases_its_unlocked_keys_once_only_its_first_holder_remains() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let data = cluster.find_partition(DATA_SHARD);
    let request = cluster.build_import(0, ["1", "2", "3"].map(|key| build_record(&data, key, 1)).into());
    cluster.launch_holder(1, "get('1')", LONG_STOP);
    cluster.call_shard(DATA_SHARD, request.clone());
    cluster.launch_holder(2, "get('2')", "");
    cluster.call_shard(DATA_SHARD, request.clone());
    cluster.run_tasks();
    cluster.run_until_result_count(1);
    assert!(matches!(cluster.call_shard(DATA_SHARD, request), Response::Error(_)));
    cluster.launch_job(3, 1, "@atomic", "hop(data)\nget('3')");
    cluster.run_for(Duration::from_millis(300), |_, _, _| true);
    assert_eq!(cluster.sum_gauge("blocked_stops"), 0, "the reader of an unlocked key waits");
}

#[test]
fn younger_program_waits_exactly_if_its_access_conflicts_with_a_lock() {
    for (held, requested, blocked_count) in [
        ("scan('')", "put('absent', 1)", 1),
        ("scan('', limit=1)", "put('first', 1)", 1),
        ("scan('', limit=1)", "put('second', 1)", 0),
        ("put('first', 1)", "scan('', limit=1)", 1),
        ("put('second', 1)", "scan('', limit=1)", 0),
        ("get('first')", "add('first', 'count', 1)", 1),
        ("add('first', 'count', 1)", "add('first', 'count', 1)", 0),
    ] {
        let mut cluster = Cluster::initialize(2, Config::default());
        cluster.launch_job(1, 1, "", "hop(data)\nput('first', {'count': 0})\nput('second', 0)");
        cluster.run_until_result_count(1);
        cluster.launch_holder(2, held, "");
        cluster.launch_job(3, 1, "@atomic", &format!("hop(data)\n{requested}"));
        cluster.run_for(Duration::from_millis(300), |_, _, _| true);
        let counts = [cluster.sum_gauge("blocked_stops"), cluster.sum_counter("results_committed")];
        assert_eq!(counts, [blocked_count, 2 - blocked_count], "{requested} after {held}");
        cluster.finish_programs(3);
    }
}

/// A client may have the program's result already.
#[test]
fn read_waits_for_the_delayed_decision_of_a_finished_program() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let lacks_decision = |_, _, message: &PeerMessage| !format!("{message:?}").contains("kind: Decision");
    cluster.launch_job(1, 1, "@atomic", "hop(data)\nput('key', 1)");
    cluster.run_until(|cluster| cluster.sum_counter("results_committed") == 1, lacks_decision);
    cluster.begin_scan();
    cluster.run_for(Duration::from_secs(1), lacks_decision);
    cluster.run_until(|cluster| cluster.responses.contains_key(&READ), |_, _, _| true);
    let records = vec![build_record(&cluster.find_partition(DATA_SHARD), "key", 1)];
    assert_eq!(cluster.responses[&READ], Response::Records(RecordResponse::Records { records, has_more: false }));
}

#[test]
fn undo_waits_for_the_delayed_decision_of_a_finished_program() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let lacks_decision = |_, _, message: &PeerMessage| !format!("{message:?}").contains("kind: Decision");
    cluster.launch_job(1, 1, "@atomic", "hop(data)\nput('key', 1)");
    cluster.run_until(|cluster| cluster.sum_counter("results_committed") == 1, lacks_decision);
    let closure = ShardRequest::Jobs(JobRequest::CloseJob { job: JobNumber(1) });
    cluster.call_shard_with_filter(DATA_SHARD, closure, lacks_decision);
    let undo = UndoRequest { jobs: vec![JobNumber(1)], mode: UndoMode::Revert, start_after: None, page_bytes: 10_000 };
    let undo = ShardRequest::Jobs(JobRequest::History(HistoryRequest::Undo(undo)));
    let response = cluster.call_shard_with_filter(DATA_SHARD, undo.clone(), lacks_decision);
    assert!(matches!(response, Response::Error(RequestError::Busy { .. })), "Undo returned {response:?}");
    cluster.run_connected();
    assert_eq!(cluster.count_records(DATA_SHARD), 1);
    cluster.call_shard(DATA_SHARD, undo);
    assert_eq!(cluster.count_records(DATA_SHARD), 0);
}

#[test]
fn repeated_batch_does_not_overwrite_a_later_write() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let partition = cluster.find_partition(DATA_SHARD);
    let mut batch = cluster.build_import(1, vec![build_record(&partition, "key", 1)]);
    cluster.call_shard(DATA_SHARD, batch.clone());
    cluster.run_stop("delete('key')");
    // With this index, the later write does not make the batch outdated.
    let ShardRequest::Records(RecordRequest::Import { known_index, .. }) = &mut batch else { unreachable!() };
    *known_index = cluster.get_shard_replica(cluster.find_leader(DATA_SHARD).unwrap(), DATA_SHARD).applied_index;
    let response = cluster.call_shard(DATA_SHARD, batch);
    assert!(matches!(response, Response::Records(RecordResponse::BatchImported { .. })), "{response:?}");
    assert_eq!(cluster.count_records(DATA_SHARD), 0);
}

#[test]
fn recovery_releases_the_locks_of_abandoned_programs() {
    let mut cluster = Cluster::initialize(2, Config::default());
    cluster.launch_holder(1, "put('key', 1)", "");
    let mut images = cluster.copy_disks();
    images[1..].fill_with(DiskImage::default);
    assert!(cluster.sum_gauge("stored_footprints") > 0);
    super::lost_disks::recover_cluster(&mut cluster, &images);
    assert_eq!([cluster.sum_gauge("stored_footprints"), cluster.count_records(DATA_SHARD) as u64], [0, 0]);
}
