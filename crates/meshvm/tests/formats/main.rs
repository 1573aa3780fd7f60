//! Data directories that earlier commits wrote, in `fixtures/`. Every release must open them and finish their programs.
//!
//! A fixture is an archive of `node-1/` to `node-3/` and `expected.json`. Never change a released one; for a new
//! format version, add one with `cargo test -p meshvm --test formats -- --ignored`.

mod generator;
mod stored_jobs;
#[path = "../support/mod.rs"]
mod support;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Child;

use anyhow::ensure;
use meshvm_admin::{Monitor, find_private_addresses, wait_until};
use meshvm_core::DISK_FORMAT_VERSION;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use self::support::{Finished, Sandbox, TIMEOUT, wait_for_exit};

const NODE_COUNT: usize = 3;
const EXPECTATION_FILE: &str = "expected.json";

/// What a fixture holds once `gate_record` is imported and its programs have finished.
#[derive(Default, Serialize, Deserialize)]
struct Expectation {
    /// The programs in flight wait until this record exists.
    gate_record: Value,
    jobs: BTreeMap<String, ExpectedJob>,
    records: Vec<Value>,
}

#[derive(Serialize, Deserialize)]
struct ExpectedJob {
    is_finished: bool,
    /// The members of each result line that no change to the gas costs affects, by program id.
    results: BTreeMap<String, Value>,
}

fn get_fixture_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats/fixtures")
}

fn get_fixture_path(version: u32) -> PathBuf {
    get_fixture_directory().join(format!("version-{version}.tar.zst"))
}

fn sort_records(mut records: Vec<Value>) -> Vec<Value> {
    records.sort_by_cached_key(|record| (record["partition"].to_string(), record["key"].to_string()));
    records
}

/// The nodes of an unpacked fixture, on new addresses.
struct RestoredCluster {
    nodes: Vec<Child>,
    addresses: Vec<String>,
    sandbox: Sandbox,
}

impl RestoredCluster {
    fn start(fixture_path: &Path) -> Self {
        let (sandbox, addresses) = (Sandbox::new(), find_private_addresses(NODE_COUNT).unwrap());
        let decoder = zstd::Decoder::new(File::open(fixture_path).unwrap()).unwrap();
        tar::Archive::new(decoder).unpack(sandbox.scope.directory()).unwrap();
        let start_node = |node: usize| {
            let path = sandbox.get_path(&format!("node-{node}/node.json"));
            let mut metadata: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
            for (member, address) in (1..).zip(&addresses) {
                metadata["map"]["members"][member.to_string()]["address"] = json!(address);
            }
            fs::write(path, metadata.to_string()).unwrap();
            let arguments = ["--log=error", "node", "start", "--data-dir", &format!("node-{node}")];
            sandbox.spawn_command(&mut support::build_command(arguments))
        };
        let mut cluster = Self { nodes: (1..=NODE_COUNT).map(start_node).collect(), addresses, sandbox };
        let monitor = Monitor::new(cluster.addresses.clone(), None).unwrap();
        let is_healthy = || {
            cluster.check_nodes()?;
            Ok(monitor.get_health().is_ok_and(|health| health.is_healthy))
        };
        wait_until("the cluster is healthy", TIMEOUT, is_healthy).unwrap();
        cluster
    }

    /// Fails if a node has exited, or has taken its data for damaged.
    fn check_nodes(&mut self) -> anyhow::Result<()> {
        for (node, process) in (1..).zip(&mut self.nodes) {
            ensure!(process.try_wait()?.is_none(), "node {node} has exited");
            ensure!(!self.sandbox.get_path(&format!("node-{node}/damaged-1")).exists(), "node {node} reports damage");
        }
        Ok(())
    }

    fn run_client(&self, arguments: &str) -> Finished {
        self.sandbox.run_meshvm(&format!("--json --address {} {arguments}", self.addresses.join(",")))
    }
}

impl Drop for RestoredCluster {
    fn drop(&mut self) {
        for mut node in self.nodes.drain(..) {
            let _ = node.kill();
            eprint!("{}", wait_for_exit(node).stderr);
        }
    }
}

fn check_fixture(fixture_path: &Path) {
    let mut cluster = RestoredCluster::start(fixture_path);
    let expected: Expectation =
        serde_json::from_slice(&fs::read(cluster.sandbox.get_path(EXPECTATION_FILE)).unwrap()).unwrap();
    for (job_id, job) in &expected.jobs {
        let status = cluster.run_client(&format!("job status {job_id}")).assert_success().parse_json();
        let counter = if job.is_finished { "finished_count" } else { "running_count" };
        assert_eq!(status[counter], job.results.len(), "{status}");
    }

    cluster.sandbox.write_file("gate.jsonl", expected.gate_record.to_string());
    cluster.run_client("import gate.jsonl").assert_success();
    for (job_id, job) in &expected.jobs {
        let status_command = format!("job status {job_id}");
        wait_until(&format!("job {job_id} has finished"), TIMEOUT, || {
            cluster.check_nodes()?;
            Ok(cluster.run_client(&status_command).assert_success().parse_json()["finished_count"] == job.results.len())
        })
        .unwrap();
        let results = cluster.run_client(&format!("job results {job_id}")).parse_json_lines();
        assert_eq!(results.len(), job.results.len());
        for result in results {
            for (name, expected_value) in job.results[result["id"].as_str().unwrap()].as_object().unwrap() {
                assert_eq!(&result[name], expected_value, "job {job_id}: {result}");
            }
        }
    }
    let records = cluster.run_client("export").assert_success().parse_json_lines();
    assert_eq!(sort_records(records), sort_records(expected.records));
    cluster.check_nodes().unwrap();
    for node in 1..=NODE_COUNT {
        let directory = cluster.sandbox.get_path(&format!("node-{node}"));
        assert_eq!(meshvm_storage::read_metadata(&directory).unwrap().unwrap().format_version, DISK_FORMAT_VERSION);
        // The archive has lost the mode of this file, which every release creates for its owner only.
        fs::remove_file(directory.join("settings.json")).unwrap();
        support::assert_private(&directory);
    }
}

#[test]
fn programs_of_every_fixture_finish_with_the_expected_results_and_records() {
    for version in 1..DISK_FORMAT_VERSION {
        assert!(get_fixture_path(version).exists(), "format version {version} has no fixture");
    }
    for entry in fs::read_dir(get_fixture_directory()).unwrap() {
        let path = entry.unwrap().path();
        eprintln!("checking {}", path.display());
        check_fixture(&path);
    }
}

#[test]
#[ignore = "writes into the source tree"]
fn write_fixture_of_the_current_version() {
    generator::write_fixture(&get_fixture_path(DISK_FORMAT_VERSION));
    check_fixture(&get_fixture_path(DISK_FORMAT_VERSION));
}
