//! What one release shows of a rolling upgrade. `scripts/test-upgrade.sh` runs one with two releases.

use meshvm_admin::{ClusterOptions, wait_until};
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
