//! Writes a fixture. The expected results and records are computed here, not copied from the cluster.

use std::fs::{self, File};
use std::path::Path;

use meshvm_admin::{ClusterHealth, ClusterOptions, wait_until};
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use serde_json::{Value, json};

use crate::support::{TIMEOUT, TestCluster};
use crate::{EXPECTATION_FILE, Expectation, ExpectedJob, NODE_COUNT};

const PLAIN_SOURCE: &str = include_str!("program.py");
/// At most the number of atomic programs that one home starts at once.
const PROGRAMS_PER_JOB: usize = 4;
const ROUTE_LENGTH: usize = 3;

struct Generator {
    test: TestCluster,
    expected: Expectation,
}

pub(crate) fn write_fixture(path: &Path) {
    let test = TestCluster::start(ClusterOptions { shard_count: Some(3), ..ClusterOptions::new(NODE_COUNT) });
    let atomic_source =
        PLAIN_SOURCE.replace("import add,", "import add, atomic,").replace("def main", "@atomic\ndef main");
    test.sandbox.write_file("plain.py", PLAIN_SOURCE);
    test.sandbox.write_file("atomic.py", atomic_source);
    let mut generator = Generator { test, expected: Expectation::default() };
    generator.import_records((0..ROUTE_LENGTH).flat_map(|index| {
        [
            build_route_record(index, "weight", json!(10 * index)),
            build_route_record(index, "visits", json!({"count": 0})),
        ]
    }));
    generator.expected.records.retain(|record| record["key"] != "visits");

    // These programs' links are moved into the store.
    generator.restart_nodes(Some("16KiB"));
    generator.run_jobs("finished", false);
    generator.run_jobs("stored", true);
    generator.import_until_checkpoints(3);
    // Those of these stay in the log before the checkpoint, which refers to them.
    generator.restart_nodes(Some("64KiB"));
    generator.import_filler_record();
    generator.run_jobs("referenced", true);
    generator.import_until_checkpoints(1);
    // These are only in the log that a start replays.
    generator.restart_nodes(None);
    generator.run_jobs("logged", true);
    generator.import_filler_record();
    generator.write_archive(path);
}

fn build_route_record(index: usize, key: &str, value: Value) -> Value {
    json!({"partition": format!("route/{index}"), "key": key, "value": value})
}

fn format_lines(values: &[Value]) -> String {
    values.iter().map(|value| format!("{value}\n")).collect()
}

impl Generator {
    fn run_client(&self, arguments: &str) -> String {
        self.test.run_client(&arguments.split_whitespace().collect::<Vec<_>>()).assert_success().stdout
    }

    fn restart_nodes(&mut self, checkpoint_log_size: Option<&str>) {
        let cluster = &mut self.test.cluster;
        cluster.stop().unwrap();
        let arguments = checkpoint_log_size.map(|size| format!("--checkpoint-log-size={size}"));
        cluster.set_node_arguments(Vec::from_iter(arguments)).unwrap();
        cluster.start(TIMEOUT).unwrap();
    }

    fn import_records(&mut self, records: impl IntoIterator<Item = Value>) {
        let records = Vec::from_iter(records);
        self.test.sandbox.write_file("records.jsonl", format_lines(&records));
        self.run_client("import records.jsonl");
        self.expected.records.extend(records);
    }

    fn import_filler_record(&mut self) {
        let index = self.expected.records.len();
        let text = Alphanumeric.sample_string(&mut StdRng::seed_from_u64(index as u64), 2000);
        self.import_records([json!({"partition": format!("filler/{index}"), "key": "text", "value": text})]);
    }

    /// Returns once every node has written `checkpoint_count` more checkpoints.
    fn import_until_checkpoints(&mut self, checkpoint_count: u64) {
        let list_counts = |health: ClusterHealth| -> Vec<u64> {
            health.nodes.iter().map(|node| node.counters["checkpoints_written"]).collect()
        };
        let old_counts = list_counts(self.test.cluster.get_health());
        wait_until("the checkpoints are written", TIMEOUT, || {
            self.import_filler_record();
            let counts = list_counts(self.test.cluster.get_health());
            Ok(counts.into_iter().zip(&old_counts).all(|(count, old_count)| count >= old_count + checkpoint_count))
        })
        .unwrap();
    }

    /// Runs a plain and an atomic job, to their end or, if `waits`, up to the gate.
    fn run_jobs(&mut self, stage: &str, waits: bool) {
        for kind in ["plain", "atomic"] {
            let job_id = format!("{stage}-{kind}");
            let names: Vec<_> = (0..PROGRAMS_PER_JOB).map(|index| format!("{job_id}-{index}")).collect();
            let inputs: Vec<_> =
                names.iter().map(|name| json!({"id": name, "input": {"name": name, "waits": waits}})).collect();
            self.test.sandbox.write_file("inputs.jsonl", format_lines(&inputs));
            let (gas, detach) = (i64::MAX, if waits { "--detach" } else { "" });
            self.run_client(&format!("run {kind}.py --inputs inputs.jsonl --job-id {job_id} --gas {gas} {detach}"));
            for name in names.iter().filter(|_| waits) {
                wait_until("the program is at the gate", TIMEOUT, || {
                    let trace: Value =
                        serde_json::from_str(&self.run_client(&format!("--json program trace {job_id} {name}")))?;
                    Ok(trace["position"]["partition"] == "gate")
                })
                .unwrap();
            }
            let results = names.into_iter().map(|name| (name.clone(), self.expect_program(&name, waits))).collect();
            self.expected.jobs.insert(job_id, ExpectedJob { is_finished: !waits, results });
        }
    }

    /// Adds the records that the program `name` leaves, and returns its result.
    fn expect_program(&mut self, name: &str, waits: bool) -> Value {
        let records = (0..ROUTE_LENGTH).map(|index| build_route_record(index, name, json!([index, 0.5, null])));
        self.expected.records.extend(records);
        json!({
            "status": "completed",
            "value": [name, {"stop 0": 0, "stop 1": 10, "stop 2": 20}],
            "hop_count": 2 * ROUTE_LENGTH + usize::from(waits),
            "write_count": 4 * ROUTE_LENGTH,
        })
    }

    fn write_archive(self, path: &Path) {
        let Self { test, mut expected } = self;
        assert_eq!(test.cluster.monitor().get_cluster_map().unwrap().version, 0, "a changed map has fixed addresses");
        test.cluster.kill().unwrap();
        let visits = json!({"count": expected.jobs.len() * PROGRAMS_PER_JOB});
        expected.records.extend((0..ROUTE_LENGTH).map(|index| build_route_record(index, "visits", visits.clone())));
        expected.gate_record = json!({"partition": "gate", "key": "open", "value": true});
        expected.records.push(expected.gate_record.clone());
        test.sandbox.write_file(EXPECTATION_FILE, serde_json::to_vec(&expected).unwrap());

        fs::create_dir_all(path.parent().unwrap()).unwrap();
        let mut archive = tar::Builder::new(zstd::Encoder::new(File::create(path).unwrap(), 19).unwrap());
        archive.mode(tar::HeaderMode::Deterministic);
        archive.append_path_with_name(test.sandbox.get_path(EXPECTATION_FILE), EXPECTATION_FILE).unwrap();
        for node in test.cluster.nodes() {
            archive.append_dir_all(format!("node-{}", node.id), &node.data_directory).unwrap();
        }
        archive.into_inner().unwrap().finish().unwrap();
    }
}
