//! Import batches that arrive after other writes to their keys.

use super::lost_disks::recover_cluster;
use super::programs::DATA_SHARD;
use super::requests::build_record;
use super::*;
use meshvm_protocol::{RecordRequest, RecordResponse};

impl Cluster {
    fn open_late_import(&mut self) -> u128 {
        match self.call_shard(DATA_SHARD, ShardRequest::Records(RecordRequest::OpenImport { nonce: 0 })) {
            Response::Records(RecordResponse::ImportOpened { import_id }) => import_id,
            response => panic!("{response:?}"),
        }
    }

    fn call_with_first_batch(&mut self, import_id: u128, known_index: u64, keys: std::ops::Range<u32>) -> Response {
        let partition = self.find_partition(DATA_SHARD);
        let records = keys.map(|key| build_record(&partition, &key.to_string(), -1)).collect();
        let request = RecordRequest::Import { import_id, batch_index: 0, known_index, records };
        self.call_shard(DATA_SHARD, ShardRequest::Records(request))
    }

    /// Sends the first batch of an import. Returns the applied index of a refusal.
    fn send_first_batch(&mut self, import_id: u128, known_index: u64, keys: std::ops::Range<u32>) -> Result<(), u64> {
        match self.call_with_first_batch(import_id, known_index, keys) {
            Response::Records(RecordResponse::BatchImported { .. }) => Ok(()),
            Response::Records(RecordResponse::BatchOutdated { applied_index }) => Err(applied_index),
            response => panic!("{response:?}"),
        }
    }

    fn confirm_first_batch(&mut self, import_id: u128, known_index: u64) -> Response {
        self.call_shard(
            DATA_SHARD,
            ShardRequest::Records(RecordRequest::ConfirmBatch { import_id, batch_index: 0, known_index }),
        )
    }

    /// Opens imports, and then writes key "0". Returns a request id and the id of each.
    fn open_outdated_imports(&mut self, count: u64) -> Vec<(RequestId, u128)> {
        let imports = Vec::from_iter((0..count).map(|index| (RequestId(1000 + index), self.open_late_import())));
        self.import_record(&self.find_partition(DATA_SHARD), "0", 1);
        imports
    }

    fn send_conflicting_batch(&mut self, (id, import_id): (RequestId, u128)) {
        let records = vec![build_record(&self.find_partition(DATA_SHARD), "0", -1)];
        let request = Request::Shard(
            DATA_SHARD,
            ShardRequest::Records(RecordRequest::Import { import_id, batch_index: 0, known_index: 0, records }),
        );
        self.pass_input(self.find_leader(DATA_SHARD).unwrap(), Input::Request { id, request });
    }

    /// Runs for one round trip of the clients, which then confirm their refused batches. Removes the imported ones.
    fn confirm_refused_batches(&mut self, imports: &mut Vec<(RequestId, u128)>) {
        self.run_for(Duration::from_millis(300), |_, _, _| true);
        imports.retain(|&(id, import_id)| match self.responses.remove(&id) {
            Some(Response::Records(RecordResponse::BatchOutdated { applied_index: known_index })) => {
                let request = Request::Shard(
                    DATA_SHARD,
                    ShardRequest::Records(RecordRequest::ConfirmBatch { import_id, batch_index: 0, known_index }),
                );
                self.pass_input(self.find_leader(DATA_SHARD).unwrap(), Input::Request { id, request });
                true
            }
            Some(Response::Records(RecordResponse::BatchImported { .. })) => false,
            Some(response) => panic!("the batch returned {response:?}"),
            None => true,
        });
    }

    /// Writes more keys than a leader remembers.
    fn write_other_keys(&mut self) {
        let import_id = self.open_late_import();
        self.send_first_batch(import_id, 0, 10..10_000).unwrap();
    }
}

#[test]
fn late_batch_is_refused_only_after_a_write_to_one_of_its_keys() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let import_ids = [(); 4].map(|()| cluster.open_late_import());
    cluster.import_record(&cluster.find_partition(DATA_SHARD), "0", 1);
    cluster.launch_job(1, 1, "", "hop(data)\nput('1', 1)");
    cluster.launch_job(2, 1, "@atomic", "hop(data)\nput('2', 1)");
    cluster.run_until_result_count(2);
    for (key, import_id) in (0..).zip(import_ids) {
        assert_eq!(cluster.send_first_batch(import_id, 0, key..key + 1).is_ok(), key == 3, "key {key}");
    }
}

#[test]
fn late_batch_is_refused_after_the_leader_has_forgotten_the_write() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let (import_id, partition) = (cluster.open_late_import(), cluster.find_partition(DATA_SHARD));
    let mut known_index = 0;
    // The second write waits for the end of the protection, and outdates the repeat.
    for value in 0..2 {
        cluster.import_record(&partition, "0", value);
        cluster.write_other_keys();
        known_index = cluster.send_first_batch(import_id, known_index, 0..1).unwrap_err();
    }
    cluster.write_other_keys();
    cluster.send_first_batch(import_id, known_index, 0..1).unwrap();
}

#[test]
fn repeated_batch_precedes_the_programs_that_keep_writing_its_key() {
    for (decorator, program_count, round_count) in [("", 10, 40), ("@atomic", 60, 1)] {
        let mut cluster = Cluster::initialize(2, Config::default());
        let import_id = cluster.open_late_import();
        let body = format!("for _ in range({round_count}): hop(data); put('0', 1); hop(home)");
        cluster.launch_job(1, program_count, decorator, &body);
        cluster.run_until(|cluster| cluster.sum_counter("stops_committed") > 80, |_, _, _| true);
        let known_index = cluster.send_first_batch(import_id, 0, 0..1).unwrap_err();
        cluster.run_for(Duration::from_millis(500), |_, _, _| true);
        cluster.send_first_batch(import_id, known_index, 0..1).unwrap();
        assert!(cluster.sum_counter("results_committed") < program_count as u64);
        cluster.run_until_result_count(program_count as u64);
    }
}

#[test]
fn confirmation_is_validated_and_needs_no_records_after_the_protection_has_ended() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let (import_id, partition) = (cluster.open_late_import(), cluster.find_partition(DATA_SHARD));
    assert_eq!(cluster.confirm_first_batch(import_id, 0), Response::Records(RecordResponse::BatchMissing));
    cluster.import_record(&partition, "0", 1);
    let known_index = cluster.send_first_batch(import_id, 0, 0..1).unwrap_err();
    cluster.import_record(&partition, "0", 2);
    let response = cluster.confirm_first_batch(import_id, known_index);
    let Response::Records(RecordResponse::BatchOutdated { applied_index }) = response else {
        panic!("ConfirmBatch returned {response:?}")
    };
    assert!(matches!(
        cluster.confirm_first_batch(import_id, applied_index),
        Response::Records(RecordResponse::BatchImported { .. })
    ));
}

fn assert_program_ends_between_batches(decorator: &str, body: &str) {
    let mut cluster = Cluster::initialize(2, Config::default());
    let mut imports = cluster.open_outdated_imports(12);
    let later_imports = imports.split_off(2);
    imports.iter().for_each(|&import| cluster.send_conflicting_batch(import));
    cluster.launch_job(1, 1, decorator, body);
    for import in later_imports {
        cluster.send_conflicting_batch(import);
        imports.push(import);
        cluster.confirm_refused_batches(&mut imports);
        cluster.run_for(Duration::from_millis(100), |_, _, _| true);
        cluster.run_tasks();
    }
    assert!(imports.len() <= 6, "{} batches are pending", imports.len());
    assert_eq!(cluster.sum_counter("results_committed"), 1, "the program has no result");
}

#[test]
fn writer_runs_between_the_batches_of_conflicting_imports() {
    for decorator in ["", "@atomic"] {
        assert_program_ends_between_batches(decorator, "hop(data)\nput('0', 1)");
    }
}

#[test]
fn long_writer_runs_between_the_batches_of_conflicting_imports() {
    assert_program_ends_between_batches("", "hop(data)\nfor _ in range(1_000_000): pass\nput('0', 1)");
}

#[test]
fn conflicting_batches_share_a_round_trip() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let mut imports = cluster.open_outdated_imports(8);
    imports.iter().for_each(|&import| cluster.send_conflicting_batch(import));
    (0..3).for_each(|_| cluster.confirm_refused_batches(&mut imports));
    assert!(imports.is_empty(), "{} batches are pending", imports.len());
}

#[test]
fn confirmed_batch_outdates_a_batch_that_was_refused_before_it_arrived() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let imports = cluster.open_outdated_imports(2);
    let [earlier_index, later_index] =
        [0, 1].map(|index| cluster.send_first_batch(imports[index].1, 0, 0..1).unwrap_err());
    cluster.send_first_batch(imports[1].1, later_index, 0..1).unwrap();
    assert!(cluster.send_first_batch(imports[0].1, earlier_index, 0..1).is_err());
}

#[test]
fn late_batch_is_refused_by_another_leader_and_after_a_recovery() {
    for loses_disks in [false, true] {
        let mut cluster = Cluster::initialize(2, Config::default());
        let import_id = cluster.open_outdated_imports(1)[0].1;
        let known_index = cluster.send_first_batch(import_id, 0, 0..1).unwrap_err();
        cluster.import_record(&cluster.find_partition(DATA_SHARD), "0", 2);
        let (leader, mut images) = (cluster.find_leader(DATA_SHARD).unwrap(), cluster.copy_disks());
        if loses_disks {
            images[1..].fill_with(Default::default);
            recover_cluster(&mut cluster, &images);
        } else {
            let is_connected = |source, destination, _: &PeerMessage| source != leader && destination != leader;
            (0..2).for_each(|_| cluster.run_for(Duration::from_secs(5), is_connected));
            cluster.run_for(Duration::from_secs(1), |_, _, _| true);
            assert_ne!(cluster.find_leader(DATA_SHARD), Some(leader));
        }
        cluster.open_late_import();
        if loses_disks {
            let response = cluster.call_with_first_batch(import_id, known_index, 0..1);
            assert_eq!(response, Response::Error(meshvm_protocol::RequestError::ImportLost(DATA_SHARD)));
        } else {
            assert!(cluster.send_first_batch(import_id, known_index, 0..1).is_err());
        }
    }
}

/// Keeps keys "0" and "1" protected in turns, so that the protections overlap, and calls `start_writer` meanwhile.
fn run_alternating_feeds(start_writer: impl FnOnce(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::initialize(2, Config::default());
    let import_ids = [(); 12].map(|()| cluster.open_late_import());
    let (partition, leader) = (cluster.find_partition(DATA_SHARD), cluster.find_leader(DATA_SHARD).unwrap());
    ["0", "1"].into_iter().for_each(|key| cluster.import_record(&partition, key, 1));
    let (mut imports, mut start_writer) = (Vec::new(), Some(start_writer));
    for (index, import_id) in (0..).zip(import_ids) {
        let (id, records) = (RequestId(1000 + index), vec![build_record(&partition, &(index % 2).to_string(), -1)]);
        let request =
            ShardRequest::Records(RecordRequest::Import { import_id, batch_index: 0, known_index: 0, records });
        cluster.pass_input(leader, Input::Request { id, request: Request::Shard(DATA_SHARD, request) });
        cluster.confirm_refused_batches(&mut imports);
        imports.push((id, import_id));
        cluster.run_for(Duration::from_millis(100), |_, _, _| true);
        start_writer.take().into_iter().for_each(|start_writer| start_writer(&mut cluster));
    }
    cluster
}

#[test]
fn writer_of_several_keys_runs_between_overlapping_protections() {
    for decorator in ["", "@atomic"] {
        let body = "hop(data)\nput('0', 1)\nput('1', 1)";
        let cluster = run_alternating_feeds(|cluster| cluster.launch_job(1, 1, decorator, body));
        assert_eq!(cluster.sum_counter("results_committed"), 1, "the program has no result");
    }
}

#[test]
fn batch_with_several_keys_is_admitted_between_overlapping_protections() {
    let id = RequestId(999);
    let cluster = run_alternating_feeds(|cluster| {
        let (import_id, partition) = (cluster.open_late_import(), cluster.find_partition(DATA_SHARD));
        let records = ["0", "1"].map(|key| build_record(&partition, key, 2)).into();
        let request = Request::Shard(
            DATA_SHARD,
            ShardRequest::Records(RecordRequest::Import { import_id, batch_index: 0, known_index: 0, records }),
        );
        cluster.pass_input(cluster.find_leader(DATA_SHARD).unwrap(), Input::Request { id, request });
    });
    let response = cluster.responses.get(&id);
    assert!(
        matches!(
            response,
            Some(
                Response::Records(RecordResponse::BatchImported { .. })
                    | Response::Records(RecordResponse::BatchOutdated { .. })
            )
        ),
        "{response:?}"
    );
}

#[test]
fn protection_grows_for_a_client_with_a_long_round_trip() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let import_id = cluster.open_outdated_imports(1)[0].1;
    let known_index = cluster.send_first_batch(import_id, 0, 0..1).unwrap_err();
    let mut confirm_after_write = |job, known_index| {
        cluster.launch_job(job, 1, "", "hop(data)\nput('0', 1)");
        cluster.run_for(Duration::from_secs(4), |_, _, _| true);
        cluster.confirm_first_batch(import_id, known_index)
    };
    let response = confirm_after_write(1, known_index);
    let Response::Records(RecordResponse::BatchOutdated { applied_index }) = response else {
        panic!("ConfirmBatch returned {response:?}")
    };
    assert!(matches!(confirm_after_write(2, applied_index), Response::Records(RecordResponse::BatchImported { .. })));
}
