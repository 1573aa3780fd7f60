//! Record files that log entries carry: their order among other writes, their repeats, and their way to the disk.

use meshvm_protocol::{
    CUT_START_TIMEOUT_MAX, CUT_TIMEOUT_MAX, CutId, CutRequest, CutScope, CutSettings, HistoryRequest, HistoryResponse,
    InstallationPart, JobNumber, JobRequest, JobResponse, OperationRequest, PartContent, RecordQuery, RecordRequest,
    RecordResponse, ReplicaRole, RequestError, UndoMode, UndoRequest, append_record_key,
};
use meshvm_sorted_files::{MemoryRunWriter, Options};

use super::programs::DATA_SHARD;
use super::requests::build_record;
use super::*;
use crate::workload::{decode_document, encode_document};

const INSTALLATION: RequestId = RequestId(77);

fn wrap_part(installation_id: u64, first_index: u64, content: PartContent) -> ShardRequest {
    ShardRequest::Records(RecordRequest::Install(InstallationPart { installation_id, first_index, content }))
}

impl Cluster {
    /// Each character of `keys` is a key.
    fn build_file(&self, keys: &str, value: i64) -> PartContent {
        let mut writer = MemoryRunWriter::new(Options::default(), false);
        for name in keys.chars() {
            let mut key = Vec::new();
            append_record_key(&self.find_partition(DATA_SHARD), &name.to_string(), &mut key);
            assert!(writer.push(&key, &encode_document(&value)).unwrap().is_none());
        }
        PartContent::File(writer.finish().unwrap().unwrap().into())
    }

    /// Returns the shard's next index.
    #[track_caller]
    fn send_part(&mut self, installation_id: u64, first_index: u64, content: PartContent) -> u64 {
        match self.call_shard(DATA_SHARD, wrap_part(installation_id, first_index, content)) {
            Response::Records(RecordResponse::Installed(status)) => status.next_index,
            response => panic!("Install returned {response:?}"),
        }
    }

    fn install_file(&mut self, installation_id: u64, keys: &str, value: i64) -> u64 {
        self.send_part(installation_id, 0, self.build_file(keys, value))
    }

    /// Returns each key, followed by its value.
    fn describe_records(&mut self) -> String {
        let query = RecordQuery::for_partition(&self.find_partition(DATA_SHARD), "", None, None);
        let response = self.call_shard(DATA_SHARD, ShardRequest::Records(RecordRequest::ReadRecords(query)));
        let Response::Records(RecordResponse::Records { records, .. }) = response else {
            panic!("ReadRecords returned {response:?}")
        };
        records.iter().map(|record| format!("{}{}", record.key, decode_document(&record.value))).collect()
    }

    fn wait_for_data_leader(&mut self) {
        self.run_for(Duration::from_secs(3), |_, _, _| true);
        assert!(self.find_leader(DATA_SHARD).is_some());
    }

    /// Checks the records with the first leader, with a follower as the leader, after a restart, and after checkpoints.
    #[track_caller]
    fn assert_durable_records(&mut self, expected: &str) {
        assert_eq!(self.describe_records(), expected);
        let leader = self.find_leader(DATA_SHARD).unwrap();
        self.get_member(leader).node = None;
        self.wait_for_data_leader();
        assert_eq!(self.describe_records(), expected, "after a failover");
        for _ in 0..2 {
            for id in [leader].into_iter().chain(ALL_NODES.into_iter().filter(|&id| id != leader)) {
                let member = self.get_member(id);
                (member.unwritten_checkpoint, member.is_checkpoint_stalled) = (None, false);
                self.start_node(id);
                self.wait_for_data_leader();
            }
            assert_eq!(self.describe_records(), expected, "after a restart");
            self.force_checkpoints();
            assert_eq!(self.describe_records(), expected, "after a checkpoint");
        }
    }
}

#[test]
fn file_is_above_earlier_writes_in_every_layer_and_below_later_ones() {
    for finishes_checkpoint in [false, true] {
        let mut cluster = Cluster::initialize(2, Config::default());
        cluster.run_stop("for key in 'abcdz': put(key, 1)");
        cluster.force_checkpoints();
        cluster.run_stop("put('b', 2)\ndelete('c')\nput('y', 2)");
        cluster.members.iter_mut().for_each(|member| member.is_checkpoint_stalled = true);
        cluster.force_checkpoints();
        cluster.run_stop("delete('d')\nput('e', 3)\nput('h', 3)");
        assert_eq!(cluster.install_file(1, "abcdefgi", 4), 8);
        cluster.run_stop("put('f', get('f') + 1)\ndelete('g')");
        if finishes_checkpoint {
            cluster.members.iter_mut().for_each(|member| member.is_checkpoint_stalled = false);
            cluster.write_checkpoints(&ALL_NODES);
        }
        cluster.assert_durable_records("a4b4c4d4e4f5h3i4y2z1");
    }
}

#[test]
fn repeated_or_differently_divided_part_does_not_overwrite_a_correction() {
    let mut cluster = Cluster::initialize(2, Config::default());
    assert_eq!(cluster.install_file(1, "ab", 1), 2);
    cluster.run_stop("put('a', 2)");
    cluster.assert_durable_records("a2b1");
    let partition = cluster.find_partition(DATA_SHARD);
    let build_records = |key| PartContent::Records(vec![build_record(&partition, key, 1)]);
    assert_eq!([cluster.install_file(1, "abc", 1), cluster.send_part(1, 0, build_records("a"))], [2, 2]);
    assert_eq!(cluster.send_part(1, 3, build_records("d")), 2);
    assert_eq!(cluster.send_part(1, 2, build_records("c")), 3);
    assert_eq!(cluster.send_part(1, 0, PartContent::Close), u64::MAX);
    cluster.send_part(1, 3, build_records("d"));
    cluster.assert_durable_records("a2b1c1");
}

#[test]
fn stop_sees_a_file_that_is_not_committed_yet() {
    for (earlier_stop, read) in [("pass", "get('a')"), ("put('a', 1)", "get('a')"), ("scan('')", "scan('')[0][1]")] {
        let mut cluster = Cluster::initialize(2, Config::default());
        cluster.install_file(1, "ab", 0);
        cluster.launch_job(1, 3, "", &format!("hop(data)\n{earlier_stop}"));
        cluster.run_until_result_count(3);
        let body = format!("hop(home)\nfor _ in range(2_000_000): pass\nhop(data)\nput('c', {read})");
        cluster.launch_job(2, 1, "", &body);
        cluster.run_until(|cluster| cluster.sum_counter("tasks_started") == 1, |_, _, _| true);

        let is_delivered = |_, _, message: &PeerMessage| {
            !format!("{message:?}").contains(&format!("({DATA_SHARD:?}, Raft(RaftMessage {{ kind: AppendResponse"))
        };
        let request = Request::Shard(DATA_SHARD, wrap_part(2, 0, cluster.build_file("ab", 5)));
        cluster.pass_input(cluster.find_leader(DATA_SHARD).unwrap(), Input::Request { id: INSTALLATION, request });
        cluster.run_tasks();
        cluster.run_for(Duration::from_millis(150), is_delivered);
        assert!(!cluster.responses.contains_key(&INSTALLATION));
        cluster.run_until_result_count(4);
        assert_eq!(cluster.describe_records(), "a5b5c5", "after {earlier_stop}");
    }
}

#[test]
fn file_outdates_a_long_stop() {
    let mut cluster = Cluster::initialize(2, Config::default());
    cluster.install_file(1, "a", 1);
    cluster.launch_job(1, 1, "", "hop(data)\nvalue = get('a')\nfor _ in range(2_000_000): pass\nput('a', value + 1)");
    cluster.run_until(|cluster| cluster.sum_counter("tasks_started") == 1, |_, _, _| true);
    let leader = cluster.find_leader(DATA_SHARD).unwrap();
    let member = cluster.get_member(leader);
    let node = std::cell::RefCell::new(member.node.as_mut().unwrap());
    let result = member.tasks.remove(0).run(|request| node.borrow_mut().read_page(request).unwrap());
    cluster.install_file(2, "a", 5);
    cluster.pass_input(leader, Input::TaskFinished(Box::new(result)));
    cluster.finish_programs(1);
    assert_eq!(cluster.describe_records(), "a6");
}

#[test]
fn late_import_batch_does_not_overwrite_a_file() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let response = cluster.call_shard(DATA_SHARD, ShardRequest::Records(RecordRequest::OpenImport { nonce: 0 }));
    let Response::Records(RecordResponse::ImportOpened { import_id }) = response else { panic!("{response:?}") };
    cluster.install_file(1, "a", 1);
    let records = vec![build_record(&cluster.find_partition(DATA_SHARD), "a", 0)];
    let batch = RecordRequest::Import { import_id, batch_index: 0, known_index: 0, records };
    let response = cluster.call_shard(DATA_SHARD, ShardRequest::Records(batch));
    assert!(matches!(response, Response::Records(RecordResponse::BatchOutdated { .. })), "{response:?}");
}

fn check_beside_lock_and_open_cut(cluster: &mut Cluster, check: impl Fn(&mut Cluster)) {
    cluster.launch_job(1, 1, "@atomic", "hop(data)\nget('a')\nhop(home)\nfor _ in range(2_000_000): pass");
    cluster.run_until(|cluster| cluster.sum_counter("tasks_started") == 1, |_, _, _| true);
    check(cluster);
    cluster.finish_programs(1);
    cluster.run_for(Duration::from_millis(300), |_, _, _| true);

    let settings = CutSettings { clock: 1, start_timeout: CUT_START_TIMEOUT_MAX, timeout: CUT_TIMEOUT_MAX };
    let wrap_cut = |request| ShardRequest::Operations(OperationRequest::Cut(CutId(1), request));
    cluster.call_shard(DATA_SHARD, wrap_cut(CutRequest::Open(settings, CutScope::Records, Default::default())));
    cluster.call_shard(DATA_SHARD, wrap_cut(CutRequest::Start));
    check(cluster);
    cluster.call_shard(DATA_SHARD, wrap_cut(CutRequest::Close));
}

#[test]
fn file_has_no_effect_beside_a_lock_or_an_open_cut() {
    let mut cluster = Cluster::initialize(2, Config::default());
    check_beside_lock_and_open_cut(&mut cluster, |cluster| assert_eq!(cluster.install_file(1, "a", 1), 0));
    assert_eq!(cluster.install_file(1, "a", 1), 1);
}

#[test]
fn undo_leaves_the_records_of_a_later_file() {
    let mut cluster = Cluster::initialize(2, Config::default());
    cluster.launch_job(1, 1, "", "hop(data)\nput('a', 1)\nput('b', 1)");
    cluster.run_until_result_count(1);
    cluster.install_file(1, "ac", 1);
    cluster.call_shard(DATA_SHARD, ShardRequest::Jobs(JobRequest::CloseJob { job: JobNumber(1) }));
    let request =
        UndoRequest { jobs: vec![JobNumber(1)], mode: UndoMode::Revert, start_after: None, page_bytes: 10_000 };
    let response =
        cluster.call_shard(DATA_SHARD, ShardRequest::Jobs(JobRequest::History(HistoryRequest::Undo(request))));
    let Response::Jobs(JobResponse::History(HistoryResponse::Undo(page))) = response else { panic!("{response:?}") };
    assert_eq!((page.reverted_count, page.conflicts.len()), (1, 1));
    assert_eq!(cluster.describe_records(), "a1c1");
}

#[test]
fn lagging_replica_gets_a_file_that_its_peers_have_merged_or_still_hold_in_memory() {
    for retained_log_bytes in [1, 1 << 20] {
        let mut cluster = Cluster::initialize(2, Config { retained_log_bytes, ..Config::default() });
        let receiver = cluster.find_leader(DATA_SHARD).unwrap();
        cluster.get_member(receiver).node = None;
        cluster.wait_for_data_leader();
        cluster.install_file(1, "ab", 1);
        cluster.install_file(2, "bc", 2);
        cluster.force_checkpoints();
        cluster.run_stop("put('c', 0)");
        cluster.install_file(3, "cd", 3);
        cluster.start_node(receiver);
        for _ in 0..STEP_COUNT_MAX {
            cluster.step_nodes(|_, _, _| true);
            cluster.write_checkpoints(&ALL_NODES);
        }
        assert_eq!(cluster.get_shard_replica(receiver, DATA_SHARD).role, ReplicaRole::Leader);
        assert_eq!(cluster.sum_counter("snapshots_installed") > 0, retained_log_bytes == 1);
        assert_eq!(cluster.describe_records(), "a1b2c3d3");
    }
}

#[test]
fn damaged_file_or_that_of_another_shard_is_refused() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let PartContent::File(bytes) = cluster.build_file("ab", 1) else { unreachable!() };
    let flip_byte = |index: usize| {
        let mut damaged = bytes.to_vec();
        damaged[index] ^= 1;
        (DATA_SHARD, damaged.into())
    };
    for (shard, bytes) in [flip_byte(3), flip_byte(bytes.len() - 1), (ShardId(2), bytes.clone())] {
        let response = cluster.call_shard(shard, wrap_part(1, 0, PartContent::File(bytes)));
        assert!(matches!(response, Response::Error(RequestError::Invalid(_))), "{response:?}");
    }
    assert_eq!(cluster.describe_records(), "");
}

impl Cluster {
    fn open_file_import(&mut self) -> u128 {
        match self.call_shard(DATA_SHARD, ShardRequest::Records(RecordRequest::OpenImport { nonce: 0 })) {
            Response::Records(RecordResponse::ImportOpened { import_id }) => import_id,
            response => panic!("OpenImport returned {response:?}"),
        }
    }

    /// Sends a client's file for the first two batches of its import, and returns whether the shard has taken it.
    #[track_caller]
    fn import_file(&mut self, import_id: u128, keys: &str, value: i64) -> bool {
        let PartContent::File(content) = self.build_file(keys, value) else { unreachable!() };
        let request = RecordRequest::ImportFile { import_id, batches: 0..2, known_index: 0, content };
        match self.call_shard(DATA_SHARD, ShardRequest::Records(request)) {
            Response::Records(RecordResponse::BatchImported { .. }) => true,
            Response::Records(RecordResponse::FileDeclined) => false,
            response => panic!("ImportFile returned {response:?}"),
        }
    }

    fn import_late_batch(&mut self, import_id: u128, batch_index: u64, key: &str) -> Response {
        let records = vec![build_record(&self.find_partition(DATA_SHARD), key, 1)];
        let batch = RecordRequest::Import { import_id, batch_index, known_index: 0, records };
        self.call_shard(DATA_SHARD, ShardRequest::Records(batch))
    }
}

#[test]
fn client_file_and_its_batches_are_applied_once_together() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let import_id = cluster.open_file_import();
    assert!(cluster.import_file(import_id, "ab", 1));
    cluster.run_stop("put('a', 2)\nput('b', 2)");
    for (batch_index, key) in [(0, "a"), (1, "b")] {
        let response = cluster.import_late_batch(import_id, batch_index, key);
        assert!(matches!(response, Response::Records(RecordResponse::BatchImported { .. })), "{response:?}");
    }
    let import_id = cluster.open_file_import();
    cluster.import_late_batch(import_id, 0, "c");
    assert!(!cluster.import_file(import_id, "cd", 3));
    let import_id = cluster.open_file_import();
    cluster.call_shard(DATA_SHARD, ShardRequest::Records(RecordRequest::CloseImport { import_id }));
    assert!(!cluster.import_file(import_id, "e", 3));
    cluster.assert_durable_records("a2b2c1");
}

#[test]
fn file_of_a_dead_client_does_not_overwrite_a_later_write() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let import_id = cluster.open_file_import();
    cluster.run_stop("put('b', 2)");
    assert!(!cluster.import_file(import_id, "abc", 1));
    assert!(cluster.import_file(import_id, "ac", 1));
    assert_eq!(cluster.describe_records(), "a1b2c1");
}

#[test]
fn client_file_is_declined_beside_a_lock_an_open_cut_or_a_protected_batch() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let import_id = cluster.open_file_import();
    check_beside_lock_and_open_cut(&mut cluster, |cluster| assert!(!cluster.import_file(import_id, "a", 1)));

    let other_id = cluster.open_file_import();
    cluster.run_stop("put('z', 2)");
    let response = cluster.import_late_batch(other_id, 0, "z");
    assert!(matches!(response, Response::Records(RecordResponse::BatchOutdated { .. })), "{response:?}");
    assert!(!cluster.import_file(import_id, "a", 1));
    cluster.call_shard(DATA_SHARD, ShardRequest::Records(RecordRequest::CloseImport { import_id: other_id }));
    assert!(cluster.import_file(import_id, "a", 1));
}

#[test]
fn client_file_with_an_invalid_record_is_refused() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let (import_id, document) = (cluster.open_file_import(), encode_document(&1));
    let encode_key = |shard, key: &str| {
        let mut table_key = Vec::new();
        append_record_key(&cluster.find_partition(shard), key, &mut table_key);
        table_key
    };
    let too_many_records = (0..=1 << 16).map(|index| (encode_key(DATA_SHARD, &index.to_string()), &document[..]));
    let valid_record = (encode_key(DATA_SHARD, ""), &document[..]);
    for (mut records, expected_text) in [
        (vec![(encode_key(ShardId(2), "a"), &document[..])], "shard"),
        (vec![(encode_key(DATA_SHARD, "a"), &[0xc1][..])], "malformed"),
        (vec![(vec![2, 0, 0], &document[..])], "no records"),
        (too_many_records.collect(), "more than 65536"),
    ] {
        records.push(valid_record.clone());
        records.sort();
        let mut writer = MemoryRunWriter::new(Options::default(), false);
        records.iter().for_each(|(key, value)| assert!(writer.push(key, value).unwrap().is_none()));
        let content = writer.finish().unwrap().unwrap().into();
        let request = RecordRequest::ImportFile { import_id, batches: 0..1, known_index: 0, content };
        let response = cluster.call_shard(DATA_SHARD, ShardRequest::Records(request));
        assert!(
            matches!(&response, Response::Error(error) if error.to_string().contains(expected_text)),
            "{response:?}"
        );
    }
    assert_eq!(cluster.describe_records(), "");
}
