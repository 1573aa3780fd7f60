//! Data directories that earlier commits wrote, in `fixtures/`. Every release must open them and finish their programs.
//!
//! A fixture is an archive of `node-1/` to `node-3/`, `expected.json`, from version 2 on `backup/`, and from version 4
//! on `location/`. Never change a released one; for a new format version, add one with
//! `cargo test -p meshvm --test formats -- --ignored`.

mod conversion;
mod expectation;
mod generator;
mod stopped_clusters;
mod stored_jobs;
#[path = "../support/mod.rs"]
mod support;
mod vm_versions;

use std::cell::RefCell;
use std::fs::{self, File};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::path::{Path, PathBuf};
use std::process::Child;
use std::time::{Duration, SystemTime};

use meshvm_admin::{ClusterOptions, Monitor, find_private_addresses, wait_until};
use meshvm_protocol::{INSTALLED_CLUSTER_VERSION, OLDEST_CLUSTER_VERSION};
use meshvm_transport::{Credentials, create_credentials};
use serde_json::{Value, json};

use self::expectation::{EXPECTATION_FILE, Expectation, LOCATION_DIRECTORY};
use self::support::{Finished, Sandbox, TIMEOUT, TestCluster, wait_for_exit};

const NODE_COUNT: usize = 3;

fn get_fixture_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats/fixtures")
}

fn get_fixture_path(version: u32) -> PathBuf {
    get_fixture_directory().join(format!("version-{version}.tar.zst"))
}

/// Gives the nodes in `sandbox` new addresses, and returns those.
fn replace_addresses(sandbox: &Sandbox) -> Vec<String> {
    let addresses = find_private_addresses(NODE_COUNT).unwrap();
    for node in 1..=NODE_COUNT {
        let path = sandbox.get_path(&format!("node-{node}/node.json"));
        let mut metadata: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        for (member, address) in (1..).zip(&addresses) {
            metadata["map"]["members"][member.to_string()]["address"] = json!(address);
        }
        fs::write(path, meshvm_storage::encode_metadata(metadata)).unwrap();
    }
    addresses
}

/// Waits until no other test process on this machine uses `address`.
fn lock_address(address: &str) -> UnixListener {
    let (name, mut lock) = (SocketAddr::from_abstract_name(format!("meshvm-fixture/{address}")).unwrap(), None);
    wait_until(&format!("{address} is free"), TIMEOUT, || {
        lock = UnixListener::bind_addr(&name).ok();
        Ok(lock.is_some())
    })
    .unwrap();
    lock.unwrap()
}

/// The nodes of an unpacked fixture.
struct RestoredCluster {
    nodes: RefCell<Vec<Child>>,
    client_options: String,
    sandbox: Sandbox,
    _address_lock: Option<UnixListener>,
}

impl RestoredCluster {
    fn start(fixture_path: &Path) -> Self {
        Self::start_after(fixture_path, |_, _| {})
    }

    /// Calls `prepare` before the nodes start, with the options that they need.
    fn start_after(fixture_path: &Path, prepare: impl FnOnce(&Sandbox, &str)) -> Self {
        let sandbox = Sandbox::new();
        let decoder = zstd::Decoder::new(File::open(fixture_path).unwrap()).unwrap();
        let mut archive = tar::Archive::new(decoder);
        // With their old modification times, the log files would count as copies, and wait for `accept-disks`.
        archive.set_preserve_mtime(false);
        archive.unpack(sandbox.scope.directory()).unwrap();
        // So would a log and a large store whose writes have ended before the other's creation.
        let end_time = SystemTime::now() + Duration::from_secs(1);
        for name in (1..=NODE_COUNT).flat_map(|node| ["wal", "store"].map(|name| format!("node-{node}/{name}"))) {
            for file in sandbox.get_path(&name).read_dir().unwrap() {
                File::open(file.unwrap().path()).unwrap().set_modified(end_time).unwrap();
            }
        }
        let metadata = meshvm_storage::read_metadata(&sandbox.get_path("node-1")).unwrap().unwrap();
        let (addresses, address_lock, credentials, credentials_option) = if metadata.format_version == 1 {
            (replace_addresses(&sandbox), None, None, "")
        } else {
            // Named tokens need credentials, and are logged in a cluster map, which fixes the loopback addresses.
            let addresses = Vec::from_iter(metadata.map.members.into_values().map(|member| member.address));
            let (lock, directory) = (lock_address(&addresses[0]), sandbox.get_path("credentials"));
            create_credentials(&directory, &[]).unwrap();
            (addresses, Some(lock), Some(Credentials::load_for_node(&directory).unwrap()), "--credentials credentials")
        };
        prepare(&sandbox, credentials_option);
        let start_node = |node: usize| {
            let arguments = format!("--log=error node start --data-dir node-{node} {credentials_option}");
            sandbox.spawn_command(&mut support::build_command(arguments.split_whitespace()))
        };
        let cluster = Self {
            nodes: RefCell::new((1..=addresses.len()).map(start_node).collect()),
            client_options: format!("--json --address {} {credentials_option}", addresses.join(",")),
            sandbox,
            _address_lock: address_lock,
        };
        let monitor = Monitor::new(addresses, credentials).unwrap();
        let is_healthy = || {
            cluster.check_nodes();
            // From version 4 on, no unpacked directory passes for the original.
            if metadata.format_version >= 4 {
                let arguments = format!("cluster accept-disks --timeout=5 {}", cluster.client_options);
                support::build_command(arguments.split_whitespace())
                    .current_dir(cluster.sandbox.scope.directory())
                    .output()?;
            }
            Ok(monitor.get_health().is_ok_and(|health| health.is_healthy))
        };
        wait_until("the cluster is healthy", TIMEOUT, is_healthy).unwrap();
        cluster
    }

    /// Panics if a node has exited, or has taken its data for damaged.
    fn check_nodes(&self) {
        for (node, process) in (1..).zip(self.nodes.borrow_mut().iter_mut()) {
            assert!(process.try_wait().unwrap().is_none(), "node {node} has exited");
            assert!(!self.sandbox.get_path(&format!("node-{node}/damaged-1")).exists(), "node {node} reports damage");
        }
    }

    fn run_client(&self, arguments: &str) -> Finished {
        self.run_with_token("", arguments)
    }

    /// An empty `token` selects the cluster's.
    fn run_with_token(&self, token: &str, arguments: &str) -> Finished {
        self.check_nodes();
        let mut command = support::build_command(format!("{} {arguments}", self.client_options).split_whitespace());
        wait_for_exit(self.sandbox.spawn_command(command.env("MESHVM_TOKEN", token)))
    }

    /// Starts a new cluster, and returns the equivalent of `run_client` for it.
    fn start_destination(&self) -> impl Fn(&str) -> Finished {
        let destination = TestCluster::start(ClusterOptions::new(4));
        move |arguments: &str| {
            let address = destination.cluster.format_address_option();
            self.sandbox.run_meshvm(&format!("--json --address {address} {arguments}"))
        }
    }

    /// Like `start_destination`, for a cluster that has restored `backup/`.
    fn restore_backup(&self) -> impl Fn(&str) -> Finished {
        let run_client = self.start_destination();
        run_client("restore backup").assert_success();
        run_client
    }

    /// Like `start_destination`, for a cluster that has restored the latest restore point in `LOCATION_DIRECTORY`.
    fn restore_url_backup(&self) -> impl Fn(&str) -> Finished {
        let run_client = self.start_destination();
        let url = format!("file://{}", self.sandbox.get_path(LOCATION_DIRECTORY).display());
        run_client(&format!("location add backups {url}")).assert_success();
        run_client(&format!("restore {url}/")).assert_success();
        run_client
    }
}

impl Drop for RestoredCluster {
    fn drop(&mut self) {
        for mut node in self.nodes.take() {
            let _ = node.kill();
            eprint!("{}", wait_for_exit(node).stderr);
        }
    }
}

fn check_fixture(fixture_path: &Path) {
    check_cluster(&RestoredCluster::start(fixture_path));
}

fn check_cluster(cluster: &RestoredCluster) {
    let expected: Expectation =
        serde_json::from_slice(&fs::read(cluster.sandbox.get_path(EXPECTATION_FILE)).unwrap()).unwrap();
    for (job_id, job) in &expected.jobs {
        let status = cluster.run_client(&format!("job status {job_id}")).assert_success().parse_json();
        let counter = if job.is_finished { "finished_count" } else { "running_count" };
        assert_eq!(status[counter], job.results.len(), "{status}");
    }
    for (token, error) in &expected.token_errors {
        cluster.run_with_token(token, "token list").assert_error(error);
    }
    expected.check_cluster(&cluster.sandbox, |arguments| cluster.run_client(arguments));
    if let Some(expected) = &expected.backup {
        expected.check_cluster(&cluster.sandbox, cluster.restore_backup());
    }
    if let Some(expected) = &expected.url_backup {
        expected.check_cluster(&cluster.sandbox, cluster.restore_url_backup());
    }
    cluster.check_nodes();
    for node in 1..=NODE_COUNT {
        let directory = cluster.sandbox.get_path(&format!("node-{node}"));
        let format_version = meshvm_storage::read_metadata(&directory).unwrap().unwrap().format_version;
        assert!((OLDEST_CLUSTER_VERSION..=INSTALLED_CLUSTER_VERSION).contains(&format_version), "{format_version}");
        // The archive has lost the mode of this file, which every release creates for its owner only.
        fs::remove_file(directory.join("settings.json")).unwrap();
        support::assert_private(&directory);
    }
}

#[test]
fn every_earlier_format_version_has_a_fixture() {
    for version in 1..INSTALLED_CLUSTER_VERSION {
        assert!(get_fixture_path(version).exists(), "format version {version} has no fixture");
    }
}

#[test]
fn programs_of_every_fixture_finish_with_the_expected_results_and_records() {
    for entry in fs::read_dir(get_fixture_directory()).unwrap() {
        let path = entry.unwrap().path();
        eprintln!("checking {}", path.display());
        check_fixture(&path);
    }
}

#[test]
fn programs_of_a_new_fixture_finish_with_the_expected_results_and_records() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("fixture.tar.zst");
    generator::write_fixture(&path);
    check_fixture(&path);
}

#[test]
#[ignore = "writes into the source tree"]
fn write_fixture_of_the_current_version() {
    generator::write_fixture(&get_fixture_path(INSTALLED_CLUSTER_VERSION));
    check_fixture(&get_fixture_path(INSTALLED_CLUSTER_VERSION));
}
