//! Nodes that measure less free disk space than their reserve.

use meshvm_chaos::DiskFiller;

use super::support::{Sandbox, send_request};
use super::*;

const READER: &str = "from meshvm import get, hop\ndef main(request):\n    hop('p')\n    return get('k')\n";
const DELETER: &str = "from meshvm import delete, hop\ndef main(request):\n    hop('p')\n    delete('k')\n";
const RECORD: &str = r#"{"partition": "p", "key": "k", "value": 1}"#;

/// Lets `node` measure three quarters of its reserve, and returns the start of the message about that.
fn fill_disk(test: &TestCluster, filler: &DiskFiller, node: NodeId) -> String {
    fill_disk_to(test, filler, node, 3)
}

/// Like `fill_disk`, with `quarter_count` quarters of the reserve.
fn fill_disk_to(test: &TestCluster, filler: &DiskFiller, node: NodeId, quarter_count: u64) -> String {
    let index = node.0 as usize - 1;
    let free_bytes = test.cluster.get_health().nodes[index].gauges["disk_reserve_bytes"] / 4 * quarter_count;
    filler.limit_free_bytes(node, Some(free_bytes)).unwrap();
    test.wait_for_health("the disk is full", |health| health.nodes[index].full_disk.is_some());
    format!("the disk of node {node} is full: ")
}

#[test]
fn full_disk_refuses_new_data_in_every_interface_and_serves_reads_and_deletions() {
    let files = Sandbox::new();
    let filler = DiskFiller::new(&files.get_path(""));
    let node_arguments = vec![filler.format_node_argument()];
    let test = &TestCluster::start(ClusterOptions { node_arguments, shard_count: Some(1), ..ClusterOptions::new(3) });
    for (name, content) in
        [("reader.py", READER), ("deleter.py", DELETER), ("inputs.jsonl", r#"{"id": "1", "input": 0}"#)]
    {
        test.sandbox.write_file(name, content);
    }
    files.write_file("record.jsonl", RECORD);
    let path = files.get_path("record.jsonl").display().to_string();
    let (url, location) = (format!("file://{path}"), format!("file://{}", files.get_path("").display()));
    let run = |program, job_id| test.run_client(&["run", program, "--inputs=inputs.jsonl", "--job-id", job_id]);
    test.run_client(&["location", "add", "files", &location]).assert_success();
    test.run_client(&["import", &path]).assert_success();
    run("reader.py", "earlier").assert_success();

    let message = fill_disk(test, &filler, NodeId(3));
    wait_until("the leader knows of the full disk", TIMEOUT, || {
        Ok(test.run_client(&["import", &path]).stderr.contains(&message))
    })
    .unwrap();
    test.run_client(&["import", &url]).assert_error(&message);
    run("reader.py", "refused").assert_error(&message);
    let (status, body) = send_request(test, 0, "POST /v1/records", RECORD);
    assert!(status == 507 && body.contains("disk_full") && body.contains(&message), "{status} {body}");
    let health = test.cluster.get_health();
    assert!(health.is_available && !health.is_healthy && health.to_string().contains(&message), "{health}");
    assert!(send_request(test, 2, "GET /metrics", "").1.contains("\nmeshvm_is_disk_full 1\n"));

    test.run_client(&["backup", "saved"]).assert_success();
    test.run_client(&["get", "p", "k"]).assert_success();
    test.run_client(&["job", "delete", "earlier", "--yes"]).assert_success();
    run("deleter.py", "deletion").assert_success();
    assert_eq!(test.run_client(&["export"]).assert_success().stdout, "");

    filler.limit_free_bytes(NodeId(3), None).unwrap();
    wait_until("imports succeed", TIMEOUT, || Ok(!test.run_client(&["import", &url]).stderr.contains(&message)))
        .unwrap();
    assert_eq!(run("reader.py", "refused").assert_success().parse_json_lines()[0]["value"], 1);
}

#[test]
fn restore_is_refused_until_there_is_room() {
    let files = Sandbox::new();
    let (filler, backup) = (DiskFiller::new(&files.get_path("")), files.get_path("backup").display().to_string());
    let source = &TestCluster::start(ClusterOptions::new(3));
    source.sandbox.write_file("record.jsonl", RECORD);
    source.run_client(&["import", "record.jsonl"]).assert_success();
    source.run_client(&["backup", &backup]).assert_success();
    let node_arguments = vec![filler.format_node_argument()];
    let test = &TestCluster::start(ClusterOptions { node_arguments, ..ClusterOptions::new(3) });
    for node in test.cluster.nodes() {
        fill_disk(test, &filler, node.id);
    }
    test.run_client(&["restore", &backup]).assert_error("is full: ");
    test.cluster.nodes().iter().for_each(|node| filler.limit_free_bytes(node.id, None).unwrap());
    wait_until("the restore is admitted", TIMEOUT, || {
        Ok(!test.run_client(&["restore", &backup]).stderr.contains("is full: "))
    })
    .unwrap();
    test.run_client(&["get", "p", "k"]).assert_success();
}

/// Returns the cluster, its filler, and the directory of that. Its job `deletion` has deleted a record.
fn start_with_deletion() -> (TestCluster, DiskFiller, Sandbox) {
    let files = Sandbox::new();
    let filler = DiskFiller::new(&files.get_path(""));
    let node_arguments = vec![filler.format_node_argument()];
    let test = TestCluster::start(ClusterOptions { node_arguments, shard_count: Some(1), ..ClusterOptions::new(3) });
    test.sandbox.write_file("record.jsonl", RECORD);
    test.sandbox.write_file("deleter.py", DELETER);
    test.run_client(&["import", "record.jsonl"]).assert_success();
    test.run_client(&["run", "deleter.py", "--input=0", "--job-id=deletion"]).assert_success();
    (test, filler, files)
}

#[test]
fn new_jobs_and_undos_are_refused_below_half_the_reserve() {
    let (test, filler, _files) = &start_with_deletion();
    test.cluster.nodes().iter().for_each(|node| _ = fill_disk_to(test, filler, node.id, 1));
    test.run_client(&["run", "deleter.py", "--input=0", "--job-id=refused"]).assert_error("is full: ");
    test.run_client(&["job", "status", "refused"]).assert_error("there is no job");
    test.run_client(&["job", "undo", "deletion"]).assert_error("is full: ");
    assert_eq!(test.run_client(&["export"]).assert_success().stdout, "");
    test.run_client(&["job", "delete", "deletion", "--yes"]).assert_success();
}

#[test]
fn restore_of_jobs_without_records_is_refused() {
    let (source, _, files) = &start_with_deletion();
    let (filler, backup) = (DiskFiller::new(&files.get_path("")), files.get_path("backup").display().to_string());
    source.run_client(&["backup", &backup]).assert_success();
    let node_arguments = vec![filler.format_node_argument()];
    let test = &TestCluster::start(ClusterOptions { node_arguments, shard_count: Some(1), ..ClusterOptions::new(3) });
    test.cluster.nodes().iter().for_each(|node| _ = fill_disk(test, &filler, node.id));
    test.run_client(&["restore", &backup]).assert_error("is full: ");
}

#[test]
fn rebuild_waits_for_disk_space_and_the_status_says_so() {
    let files = Sandbox::new();
    let filler = DiskFiller::new(&files.get_path(""));
    let node_arguments = vec![filler.format_node_argument(), "--rebuild-timeout=3".to_owned()];
    let test = &TestCluster::start(ClusterOptions { node_arguments, shard_count: Some(1), ..ClusterOptions::new(4) });
    // Node 4 lacks only the metadata shard.
    fill_disk(test, &filler, NodeId(4));
    test.cluster.get_node(NodeId(3)).kill().unwrap();
    test.wait_for_health("the metadata shard waits", |health| {
        health.to_string().contains("1 shards cannot replace a replica, because no node has the disk space for it: 0")
    });
    filler.limit_free_bytes(NodeId(4), None).unwrap();
    test.wait_for_health("node 3 has no replica", |health| health.nodes[2].replica_count == 0);
}
