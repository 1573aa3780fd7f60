//! Writes a fixture. The expected results and records are computed here, not copied from the cluster.

mod operations;
mod trees;

use std::fs::{self, File};
use std::path::Path;

use meshvm_admin::{ClusterOptions, wait_until};
use meshvm_transport::create_credentials;
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use serde_json::{Value, json};

use crate::NODE_COUNT;
use crate::expectation::{EXPECTATION_FILE, Expectation, ExpectedJob, ExpectedOutput, LOCATION_DIRECTORY};
use crate::support::{TIMEOUT, TestCluster};

const PLAIN_SOURCE: &str = include_str!("../program.py");
/// At most the number of atomic programs that one home starts at once.
const PROGRAMS_PER_JOB: usize = 4;
const ROUTE_LENGTH: usize = 3;
/// The first program of a job has so many numbers in its input, which makes that stay at its home.
const LARGE_INPUT_LENGTH: usize = 70_000;
/// The weight at each partition of the route, after `run_replacing_jobs`.
const WEIGHTS: [u64; ROUTE_LENGTH] = [0, 11, 22];

struct Generator {
    test: TestCluster,
    expected: Expectation,
    /// The initial commands that do not apply to a restored backup.
    cluster_commands: Vec<(String, ExpectedOutput)>,
}

pub(crate) fn write_fixture(path: &Path) {
    let credentials = tempfile::tempdir().unwrap();
    create_credentials(credentials.path(), &[]).unwrap();
    let test = TestCluster::start(ClusterOptions {
        shard_count: Some(3),
        credentials: Some(credentials.path().to_owned()),
        ..ClusterOptions::new(NODE_COUNT)
    });
    let atomic_source =
        PLAIN_SOURCE.replace("import add,", "import add, atomic,").replace("def main", "@atomic\ndef main");
    test.sandbox.write_file("plain.py", PLAIN_SOURCE);
    test.sandbox.write_file("atomic.py", atomic_source);
    test.sandbox.write_file("replace_weight.py", include_str!("../replace_weight.py"));
    test.sandbox.write_file("tree.py", include_str!("../tree.py"));
    test.sandbox.write_file("count.py", include_str!("../count.py"));
    let gate_record = json!({"partition": "gate", "key": "open", "value": true});
    let expected = Expectation { records: vec![gate_record.clone()], gate_record, ..Expectation::default() };
    let mut generator = Generator { test, expected, cluster_commands: Vec::new() };
    for index in 0..ROUTE_LENGTH {
        generator.import_record(build_route_record(index, "weight", json!({"grams": 0})));
        generator.import_record(build_route_record(index, "visits", json!({"count": 0})));
    }
    generator.import_launched_partitions();

    // These programs' links and history are moved into the store.
    generator.restart_nodes(Some("16KiB"));
    generator.create_token("stored", "needs the role");
    generator.create_token("revoked", "revoked");
    generator.run_replacing_jobs();
    generator.run_jobs("finished", false);
    let feed_cursor = generator.create_feed();
    generator.run_tree_jobs("stored");
    // An atomic program at the gate would postpone the switch.
    generator.reshard_cluster();
    generator.run_jobs("stored", true);
    generator.write_url_backups();
    generator.import_until_checkpoints(3);
    // Those of these stay in the log before the checkpoint, which refers to them.
    generator.restart_nodes(Some("2MiB"));
    (0..4).for_each(|_| generator.import_filler_record());
    generator.run_jobs("referenced", true);
    assert_eq!(generator.list_checkpoint_counts(), [0; NODE_COUNT]);
    generator.import_until_checkpoints(1);
    // These are only in the log that a start replays.
    generator.restart_nodes(None);
    generator.create_token("logged", "needs the role");
    generator.run_client("token revoke revoked");
    generator.run_jobs("logged", true);
    generator.run_tree_jobs("logged");
    generator.start_launch();
    generator.import_filler_record();
    generator.write_backup(&feed_cursor);
    assert_eq!(generator.list_checkpoint_counts(), [0; NODE_COUNT]);
    generator.write_archive(path);
}

/// Sets the value of an existing record of the route.
fn set_route_value(records: &mut [Value], index: usize, key: &str, value: Value) {
    let new = build_route_record(index, key, value);
    let record = records.iter_mut().find(|record| record["partition"] == new["partition"] && record["key"] == key);
    *record.unwrap() = new;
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

    fn read_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_client(&format!("--json {arguments}"))).unwrap()
    }

    fn restart_nodes(&mut self, checkpoint_log_size: Option<&str>) {
        let cluster = &mut self.test.cluster;
        cluster.stop().unwrap();
        let arguments = checkpoint_log_size.map(|size| format!("--checkpoint-log-size={size}"));
        cluster.set_node_arguments(Vec::from_iter(arguments)).unwrap();
        cluster.start(TIMEOUT).unwrap();
    }

    fn import_record(&mut self, record: Value) {
        self.import_records(vec![record]);
    }

    fn import_records(&mut self, records: Vec<Value>) {
        self.test.sandbox.write_file("records.jsonl", format_lines(&records));
        self.run_client("import records.jsonl");
        self.expected.records.extend(records);
    }

    /// The log cannot compress the text. The archive can, because it is the same in every record.
    fn import_filler_record(&mut self) {
        let index = self.expected.records.len();
        let text = Alphanumeric.sample_string(&mut StdRng::seed_from_u64(0), 32_000);
        self.import_record(json!({"partition": format!("filler/{index}"), "key": "text", "value": text}));
    }

    /// Returns the number of checkpoints that each node has written since its start.
    fn list_checkpoint_counts(&self) -> Vec<u64> {
        self.test.cluster.get_health().nodes.iter().map(|node| node.counters["checkpoints_written"]).collect()
    }

    /// Returns once every node has written `checkpoint_count` more checkpoints.
    fn import_until_checkpoints(&mut self, checkpoint_count: u64) {
        let old_counts = self.list_checkpoint_counts();
        wait_until("the checkpoints are written", TIMEOUT, || {
            self.import_filler_record();
            let counts = self.list_checkpoint_counts();
            Ok(counts.into_iter().zip(&old_counts).all(|(count, old_count)| count >= old_count + checkpoint_count))
        })
        .unwrap();
    }

    fn create_token(&mut self, name: &str, expected_error: &str) {
        let token = self.run_client(&format!("token create {name} --role reader"));
        self.expected.token_errors.insert(token.trim().to_owned(), expected_error.to_owned());
    }

    /// Leaves a call that is undone, a job that is retried, a job that is deleted, and a retention.
    fn run_replacing_jobs(&mut self) {
        self.run_client("call undone replace_weight.py --id 0 --input 0 --parameters 99");
        self.run_client("job undo undone --yes");
        self.expected.add_undo("undone");

        assert_eq!(self.test.run_client(&["run", "replace_weight.py", "--job-id=retried", "--input=1"]).code, Some(1));
        self.run_client(&format!("job retry retried --parameters {}", WEIGHTS[1]));
        self.expected.add_output("job results retried", [json!({"id": "0", "status": "completed"})]);
        self.expected
            .add_output("job changes retried", [json!({"before": {"grams": 0}, "after": {"grams": WEIGHTS[1]}})]);

        let arguments = format!("run replace_weight.py --job-id deleted --input 2 --parameters {}", WEIGHTS[2]);
        self.run_client(&arguments);
        self.run_client("job delete deleted --yes");
        self.expected.commands.push((arguments, ExpectedOutput::Error("deleted".to_owned())));

        // 100 years, so that no job of the fixture expires.
        self.run_client("job retention 36500d");
        self.expected.add_output("job retention", [json!({"retention_seconds": 36_500_u64 * 86_400})]);
        for (index, grams) in WEIGHTS.into_iter().enumerate() {
            set_route_value(&mut self.expected.records, index, "weight", json!({"grams": grams}));
        }
    }

    /// Runs a plain and an atomic job, to their end or, if `waits`, up to the gate.
    fn run_jobs(&mut self, stage: &str, waits: bool) {
        for kind in ["plain", "atomic"] {
            let job_id = format!("{stage}-{kind}");
            let names: Vec<_> = (0..PROGRAMS_PER_JOB).map(|index| format!("{job_id}-{index}")).collect();
            let count_numbers = |name: &String| if *name == names[0] { LARGE_INPUT_LENGTH } else { 1 };
            let inputs = Vec::from_iter(names.iter().map(|name| {
                json!({"id": name, "input": {"name": name, "waits": waits, "numbers": vec![1; count_numbers(name)]}})
            }));
            self.test.sandbox.write_file("inputs.jsonl", format_lines(&inputs));
            let (gas, detach) = (i64::MAX, if waits { "--detach" } else { "" });
            let options = format!("--gas {gas} --parameters {} {detach}", json!({"route_length": ROUTE_LENGTH}));
            self.run_client(&format!("run {kind}.py --inputs inputs.jsonl --job-id {job_id} {options}"));
            for name in names.iter().filter(|_| waits) {
                wait_until("the program is at the gate", TIMEOUT, || {
                    Ok(self.read_json(&format!("program trace {job_id} {name}"))["position"]["partition"] == "gate")
                })
                .unwrap();
            }
            let results = names.iter().map(|name| (name.clone(), build_result(name, count_numbers(name), waits)));
            self.expected.jobs.insert(job_id, ExpectedJob { is_finished: !waits, results: results.collect() });
        }
    }

    /// Writes `backup/`. Both it and the cluster have the state of this instant.
    fn write_backup(&mut self, feed_cursor: &str) {
        self.run_client("backup backup");
        let current = std::mem::take(&mut self.expected);
        let backup = complete_expectation(&current);
        let Expectation { token_errors, url_backup, .. } = current;
        self.expected = Expectation { token_errors, url_backup, backup: Some(Box::new(backup.clone())), ..backup };
        self.expected.initial_commands.append(&mut self.cluster_commands);
        self.expect_feed(feed_cursor);
    }

    fn write_archive(self, path: &Path) {
        let Self { test, expected, .. } = self;
        test.cluster.kill().unwrap();
        test.sandbox.write_file(EXPECTATION_FILE, serde_json::to_vec(&expected).unwrap());

        fs::create_dir_all(path.parent().unwrap()).unwrap();
        let mut encoder = zstd::Encoder::new(File::create(path).unwrap(), 19).unwrap();
        // The window spans all replicas. It is the largest that a decoder accepts by default.
        encoder.window_log(27).unwrap();
        let mut archive = tar::Builder::new(encoder);
        archive.mode(tar::HeaderMode::Deterministic);
        for name in [EXPECTATION_FILE, "replace_weight.py", "count.py"] {
            archive.append_path_with_name(test.sandbox.get_path(name), name).unwrap();
        }
        for name in ["backup", LOCATION_DIRECTORY] {
            archive.append_dir_all(name, test.sandbox.get_path(name)).unwrap();
        }
        for node in test.cluster.nodes() {
            let record_file_count = node.data_directory.join("store/records").read_dir().unwrap().count();
            assert!(record_file_count > 0, "node {} has no record file", node.id);
            archive.append_dir_all(format!("node-{}", node.id), &node.data_directory).unwrap();
        }
        archive.into_inner().unwrap().finish().unwrap();
    }
}

impl Expectation {
    fn add_output(&mut self, arguments: &str, values: impl IntoIterator<Item = Value>) {
        self.commands.push((arguments.to_owned(), ExpectedOutput::Values(Vec::from_iter(values))));
    }

    fn add_undo(&mut self, job_id: &str) {
        let summary = ExpectedOutput::Summary(json!({"conflict_count": 0}));
        self.commands.push((format!("job undo {job_id} --yes"), summary));
    }
}

/// Adds the writes of `current.jobs`, their history and their undo, and omits what no backup has.
fn complete_expectation(current: &Expectation) -> Expectation {
    let mut expected = Expectation { token_errors: Default::default(), url_backup: None, ..current.clone() };
    for (job_id, job) in &current.jobs {
        let mut changes = Vec::new();
        for (name, index) in list_visits(job) {
            let (value, temporary_key) = (json!([index, 0.5, null]), format!("{name}/temporary"));
            let partition = format!("route/{index}");
            changes.push(json!({"id": name, "partition": partition, "key": "visits"}));
            let mut add_change = |key: &str, before: Value, after: Value| {
                changes.push(json!({"id": name, "partition": partition, "key": key, "before": before, "after": after}));
            };
            add_change(&name, Value::Null, value.clone());
            // The history of an atomic program has only its net changes.
            if job_id.ends_with("plain") {
                add_change(&temporary_key, Value::Null, json!(true));
                add_change(&temporary_key, json!(true), Value::Null);
            }
            expected.records.push(build_route_record(index, &name, value));
        }
        expected.add_output(&format!("job changes {job_id}"), changes);
        expected.add_undo(job_id);
    }
    expected.add_output("export", current.records.clone());
    for index in 0..ROUTE_LENGTH {
        let visits = json!({"count": current.jobs.len() * PROGRAMS_PER_JOB});
        set_route_value(&mut expected.records, index, "visits", visits);
    }
    expected
}

fn build_result(name: &str, number_count: usize, waits: bool) -> Value {
    let weights = WEIGHTS.iter().enumerate().map(|(index, grams)| (format!("stop {index}"), json!({"grams": grams})));
    json!({
        "status": "completed",
        "value": [name, Value::from_iter(weights), number_count],
        "hop_count": 2 * ROUTE_LENGTH + usize::from(waits),
        "write_count": 4 * ROUTE_LENGTH,
    })
}

/// Returns each pair of a program id and an index of the route.
fn list_visits(job: &ExpectedJob) -> Vec<(String, usize)> {
    job.results.keys().flat_map(|name| (0..ROUTE_LENGTH).map(|index| (name.clone(), index))).collect()
}
