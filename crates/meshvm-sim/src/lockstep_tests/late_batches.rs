//! Import batches that arrive after other writes to their keys.

use super::programs::DATA_SHARD;
use super::requests::build_record;
use super::*;

impl Cluster {
    fn open_late_import(&mut self) -> u128 {
        match self.call_shard(DATA_SHARD, ShardRequest::OpenImport { nonce: 0 }) {
            Response::ImportOpened { import_id } => import_id,
            response => panic!("{response:?}"),
        }
    }

    /// Sends the first batch of an import. Returns the applied index of a refusal.
    fn send_first_batch(&mut self, import_id: u128, known_index: u64, keys: std::ops::Range<u32>) -> Result<(), u64> {
        let partition = self.find_partition(DATA_SHARD);
        let records = keys.map(|key| build_record(&partition, &key.to_string(), -1)).collect();
        match self.call_shard(DATA_SHARD, ShardRequest::Import { import_id, batch_index: 0, known_index, records }) {
            Response::BatchImported { .. } => Ok(()),
            Response::BatchOutdated { applied_index } => Err(applied_index),
            response => panic!("{response:?}"),
        }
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
