//! `meshvm cluster`, `meshvm node` and `meshvm credentials`.

mod support;

use std::fs::File;
use std::process::Command;

use meshvm_admin::{ClusterOptions, LocalCluster, wait_until};
use meshvm_protocol::NodeId;
use serde_json::Value;

use self::support::{Sandbox, TIMEOUT, build_command, get_executable, wait_for_exit};

/// Clusters that are not temporary share 127.0.0.1, where a new one may choose the ports of a node that is down.
/// The lock is a file, because nextest runs each test in its own process.
fn lock_localhost_ports() -> File {
    let file = File::create(concat!(env!("CARGO_TARGET_TMPDIR"), "/localhost-ports.lock")).unwrap();
    file.lock().unwrap();
    file
}

/// Kills the nodes that `cluster up` has detached, also if the test fails.
struct DetachedCluster(LocalCluster);

impl Drop for DetachedCluster {
    fn drop(&mut self) {
        self.0.kill().unwrap();
    }
}

fn bring_up(sandbox: &Sandbox, extra_arguments: &str) -> (DetachedCluster, Value) {
    let finished = sandbox.run_meshvm(&format!("cluster up --data-dir cluster --json {extra_arguments}"));
    let cluster = DetachedCluster(LocalCluster::open(get_executable(), &sandbox.get_path("cluster")).unwrap());
    (cluster, finished.assert_success().parse_json())
}

fn list_pids(status: &Value) -> Vec<Option<u64>> {
    status["nodes"].as_array().unwrap().iter().map(|node| node["pid"].as_u64()).collect()
}

fn import_value(sandbox: &Sandbox, options: &str, value: u64) {
    let lines = (0..20).map(|index| format!("{{\"partition\":\"p{index}\",\"key\":\"k\",\"value\":{value}}}\n"));
    sandbox.write_file("records.jsonl", lines.collect::<String>());
    sandbox.run_meshvm(&format!("import records.jsonl {options}")).assert_success();
}

fn assert_exported_value(sandbox: &Sandbox, options: &str, expected: u64) {
    let records = sandbox.run_meshvm(&format!("export {options}")).assert_success().parse_json_lines();
    assert_eq!(records.iter().map(|record| record["value"].as_u64()).collect::<Vec<_>>(), [Some(expected); 20]);
}

#[test]
fn help_of_the_initial_shard_count_names_the_command_that_changes_it() {
    let help = Sandbox::new().run_meshvm("node start --help").assert_success().stdout;
    assert!(help.split_whitespace().collect::<Vec<_>>().join(" ").contains("meshvm cluster reshard"), "{help}");
}

#[test]
fn data_survives_down_and_up() {
    let _ports = lock_localhost_ports();
    let sandbox = Sandbox::new();
    let (DetachedCluster(cluster), status) = &bring_up(&sandbox, "--nodes 3");
    for (id, node) in (1..).zip(status["nodes"].as_array().unwrap()) {
        assert!(node["id"] == id && node["pid"].is_u64(), "{node}");
        assert!(node["address"].as_str().unwrap().starts_with("127.0.0.1:"));
        assert!(std::path::Path::new(node["data_dir"].as_str().unwrap()).is_dir());
    }
    let address = format!("--address {}", status["address"].as_str().unwrap());
    import_value(&sandbox, &address, 1);
    let run_json = |arguments: &str| sandbox.run_meshvm(&format!("{arguments} --json")).assert_success().parse_json();
    assert_eq!(list_pids(&run_json("cluster up --data-dir cluster")), list_pids(status));
    // During a transfer of leadership, a shard has no leader for a moment.
    wait_until("the leaders are final", TIMEOUT, || Ok(cluster.get_health().has_preferred_leaders())).unwrap();
    assert_eq!(run_json(&format!("cluster status {address}"))["is_available"], true);
    sandbox.run_meshvm("cluster up --data-dir cluster --nodes 4").assert_error("was created with 3 nodes");
    sandbox.run_meshvm("cluster up --data-dir cluster --shards 5").assert_error("meshvm cluster reshard");
    sandbox.run_meshvm("cluster up --data-dir cluster --credentials unused").assert_error("without credentials");

    assert_eq!(run_json("cluster down --data-dir cluster")["stopped_node_count"], 3);
    assert_eq!(list_pids(&run_json("cluster status --data-dir cluster")), [None; 3]);
    sandbox.run_meshvm(&format!("cluster status {address}")).assert_error("no node of the cluster answers");
    assert_eq!(run_json("cluster down --data-dir cluster")["stopped_node_count"], 0);
    assert_eq!(run_json("cluster up --data-dir cluster")["address"], status["address"]);
    assert_exported_value(&sandbox, &address, 1);
}

#[test]
fn up_restarts_nodes_with_an_old_or_empty_directory() {
    let _ports = lock_localhost_ports();
    let sandbox = Sandbox::new();
    let (DetachedCluster(cluster), status) = &bring_up(&sandbox, "--nodes 3");
    let address = format!("--address {}", status["address"].as_str().unwrap());
    let [first, second, third] = cluster.nodes() else { panic!("expected 3 nodes") };
    let restart_nodes = || sandbox.run_meshvm("cluster up --data-dir cluster").assert_success();
    import_value(&sandbox, &address, 1);
    first.kill().unwrap();
    let old_copy = sandbox.get_path("old");
    assert!(Command::new("cp").arg("-R").arg(&first.data_directory).arg(&old_copy).status().unwrap().success());
    restart_nodes();
    import_value(&sandbox, &address, 2);

    first.wipe().unwrap();
    std::fs::rename(old_copy, &first.data_directory).unwrap();
    assert!(restart_nodes().stderr.contains("started 1 of 3"));
    second.wipe().unwrap();
    restart_nodes();
    // Only the two repaired nodes remain.
    third.kill().unwrap();
    assert_exported_value(&sandbox, &address, 2);
}

#[test]
fn status_says_why_a_shard_is_stalled() {
    let _ports = lock_localhost_ports();
    let sandbox = Sandbox::new();
    let (DetachedCluster(cluster), status) = &bring_up(&sandbox, "--nodes 3");
    cluster.kill().unwrap();
    cluster.start_node(NodeId(1)).unwrap();
    let get_status =
        || sandbox.run_meshvm(&format!("cluster status --address {}", status["address"].as_str().unwrap()));
    wait_until("node 1 answers", TIMEOUT, || Ok(get_status().code == Some(1))).unwrap();
    let text = get_status().stdout;
    assert!(text.contains("shard 0 is stalled: node 1: ") && text.contains("node 3 does not answer"), "{text}");
}

#[test]
fn a_pid_that_is_not_a_node_is_never_signalled() {
    let _ports = lock_localhost_ports();
    let sandbox = Sandbox::new();
    LocalCluster::create(get_executable(), &sandbox.get_path("cluster"), ClusterOptions::new(3)).unwrap();
    let mut bystander = sandbox.spawn_command(Command::new("sleep").arg("600"));
    sandbox.write_file("cluster/node-1.pid", bystander.id().to_string());
    let report = sandbox.run_meshvm("cluster down --data-dir cluster --json").assert_success().parse_json();
    assert_eq!(report["stopped_node_count"], 0);
    assert!(bystander.try_wait().unwrap().is_none());
}

#[test]
fn nodes_of_a_host_restart_with_only_their_directories_and_require_credentials() {
    let _ports = lock_localhost_ports();
    let sandbox = Sandbox::new();
    // Only to find free ports.
    let ports = LocalCluster::create(get_executable(), &sandbox.get_path("ports"), ClusterOptions::new(3)).unwrap();
    let peers = ports.format_address_option();
    sandbox.run_meshvm("credentials create secrets").assert_success();
    let client_options = format!("--address {peers} --credentials secrets");
    let spawn_node = |arguments: &str| sandbox.spawn_command(&mut build_command(arguments.split_whitespace()));
    let wait_until_available = || {
        let is_available = || Ok(sandbox.run_meshvm(&format!("cluster status {client_options}")).code == Some(0));
        wait_until("the cluster is available", TIMEOUT, is_available).unwrap();
    };

    let host =
        spawn_node(&format!("node start --data-dir host --host 127.0.0.1 --peers {peers} --credentials secrets"));
    sandbox.run_meshvm(&format!("cluster init {client_options}")).assert_success();
    import_value(&sandbox, &client_options, 7);
    rustix::process::kill_process(rustix::process::Pid::from_child(&host), rustix::process::Signal::TERM).unwrap();
    let log = wait_for_exit(host).assert_success().stderr;
    assert_eq!(log.matches("stopping as the leader of").count(), 3, "{log}");

    let _nodes = [1, 2, 3].map(|id| spawn_node(&format!("node start --data-dir host/node-{id}")));
    wait_until_available();
    assert_exported_value(&sandbox, &client_options, 7);
    sandbox.run_meshvm(&format!("cluster status --address {peers}")).assert_error("credentials");
    sandbox.run_meshvm("node start --data-dir host/node-1").assert_error("in use");
    let other_cluster = format!("node start --data-dir host/node-1 --peers {peers} --shards 5");
    sandbox.run_meshvm(&other_cluster).assert_error("belongs to node 1 of cluster");
    sandbox.run_meshvm(&other_cluster).assert_error("meshvm cluster reshard");
}

#[test]
fn bad_arguments_name_their_cause() {
    let sandbox = Sandbox::new();
    let start = "node start --data-dir node --peers 127.0.0.1:1-3";
    for (arguments, expected_text) in [
        ("cluster up --data-dir cluster --nodes 2", "at least 3 nodes"),
        ("cluster down --data-dir missing", "holds no cluster"),
        ("cluster status", "--address"),
        ("node start --data-dir node", "--peers or --members-file is required"),
        (start, "--node-id, --advertise or --host is required"),
        (&format!("{start} --node-id 4"), "must be 1 to 3"),
        (&format!("{start} --advertise 127.0.0.1:4"), "not among the members"),
        (&format!("{start} --host other"), "no member has the host"),
        (&format!("{start} --node-id 1 --memory-budget 512"), "the minimum is"),
        (&format!("{start} --node-id 1 --checkpoint-log-size 0"), "--checkpoint-log-size is 0 B, but the minimum is"),
    ] {
        sandbox.run_meshvm(arguments).assert_error(expected_text);
    }
    assert!(!sandbox.get_path("node").exists());
}
