//! What one release shows of a rolling upgrade. `scripts/test-upgrade.sh` runs one with two releases.

use meshvm_admin::{ClusterOptions, wait_until};
use meshvm_client::{Client, ClientOptions, decode_manifest, encode_manifest};
use meshvm_protocol::{INSTALLED_CLUSTER_VERSION as VERSION, NodeId};
use serde_json::{Value, json};

use crate::support::{TIMEOUT, TestCluster, send_request};

#[test]
fn every_interface_reports_the_version_and_a_silent_node_blocks_the_upgrade() {
    let test = &TestCluster::start(ClusterOptions::new(3));
    let request_json = |request_line| {
        let (status, body) = send_request(test, 0, request_line, "");
        (status, serde_json::from_str::<Value>(&body).unwrap())
    };
    let expected = json!({"previous_version": VERSION, "cluster_version": VERSION});
    assert_eq!(test.run_client(&["cluster", "upgrade", "--json"]).assert_success().parse_json(), expected);
    assert_eq!(request_json("POST /v1/cluster/upgrade"), (200, expected));
    assert_eq!(request_json("GET /v1/cluster").1["cluster_version"], VERSION);
    let status = test.run_client(&["cluster", "status", "--json"]).assert_success().parse_json();
    assert_eq!([&status["cluster_version"], &status["nodes"][2]["installed_version"]], [VERSION; 2]);
    let metrics = send_request(test, 0, "GET /metrics", "").1;
    assert!(
        ["cluster", "installed"].iter().all(|name| metrics.contains(&format!("\nmeshvm_{name}_version {VERSION}\n")))
    );

    test.cluster.get_node(NodeId(3)).kill().unwrap();
    test.run_client(&["cluster", "upgrade"]).assert_error("node 3: ");
    let (status, body) = request_json("POST /v1/cluster/upgrade");
    assert_eq!((status, &body["error"]["nodes"]), (409, &json!([3])));
    test.cluster.start(TIMEOUT).unwrap();
}

#[test]
fn directory_of_a_later_version_is_refused_and_kept() {
    let test = &TestCluster::start(ClusterOptions::new(3));
    let node = test.cluster.get_node(NodeId(3));
    node.stop().unwrap();
    meshvm_storage::raise_format_version(&node.data_directory, VERSION + 1).unwrap();
    test.cluster.start_node(node.id).unwrap();
    wait_until("the node has exited", TIMEOUT, || Ok(node.get_pid()?.is_none())).unwrap();
    let expected = format!("cluster version to {}, but this release supports versions up to {VERSION}", VERSION + 1);
    assert!(node.read_log_tail().contains(&expected), "{}", node.read_log_tail());
    assert_eq!(meshvm_storage::read_format_version(&node.data_directory).unwrap(), Some(VERSION + 1));
    assert!(!meshvm_storage::has_quarantined_data(&node.data_directory).unwrap());
}

/// The planner would balance this placement, in which the nodes have one to three replicas.
#[test]
fn activation_in_a_new_cluster_moves_no_replica() {
    let test = &TestCluster::start(ClusterOptions { shard_count: Some(3), ..ClusterOptions::new(6) });
    test.run_client(&["cluster", "wait"]).assert_success();
    let map = test.cluster.monitor().get_cluster_map().unwrap();
    assert_eq!((map.get_cluster_version(), map.version), (VERSION, 1));
}

const ENDLESS_PROGRAM: &str = "from meshvm import hop

def main(value):
    while True:
        hop('first')
        hop('second')
";

/// The client connects before the activation, so a shard refuses its first request for jobs.
#[test]
fn backup_has_the_format_of_its_content_and_version_4_refuses_its_programs() {
    let start_cluster =
        || TestCluster::start_without_activation(ClusterOptions { shard_count: Some(2), ..ClusterOptions::new(3) });
    let (source, target, runtime) = (start_cluster(), start_cluster(), tokio::runtime::Runtime::new().unwrap());
    let addresses = Vec::from_iter(source.cluster.nodes().iter().map(|node| node.address.clone()));
    let client = runtime.block_on(Client::connect(&addresses, ClientOptions::default())).unwrap();
    let directory = source.sandbox.get_path("backup");
    let write_backup = || {
        _ = std::fs::remove_dir_all(&directory);
        runtime.block_on(client.write_backup(directory.clone(), |_| {})).unwrap();
        decode_manifest::<Value>(&std::fs::read(directory.join("backup.json")).unwrap(), "backup.json").unwrap()
    };
    assert_eq!(write_backup()["format_version"], 4);

    source.run_client(&["cluster", "upgrade"]).assert_success();
    source.sandbox.write_file("endless.py", ENDLESS_PROGRAM);
    source.run_client(&["run", "endless.py", "--input=1", "--max-hops=1000000", "--detach"]).assert_success();
    let mut manifest = Value::Null;
    wait_until("the backup has the running program", TIMEOUT, || {
        manifest = write_backup();
        assert_eq!(manifest["format_version"], 5);
        Ok(manifest["running_count"] == 1)
    })
    .unwrap();

    manifest["format_version"] = 4.into();
    std::fs::write(directory.join("backup.json"), encode_manifest(&manifest).unwrap()).unwrap();
    target.run_client(&["restore", directory.to_str().unwrap()]).assert_error("a program of VM version 2");
    target.run_client(&["job", "list"]).assert_success();
}
