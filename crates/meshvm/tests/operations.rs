//! Membership changes, a rolling restart, and backup and restore, with real processes.

#[path = "operations/credentials.rs"]
mod credentials;
#[path = "operations/failure_domains.rs"]
mod failure_domains;
#[path = "operations/full_disks.rs"]
mod full_disks;
#[path = "operations/outages.rs"]
mod outages;
#[path = "operations/resharding.rs"]
mod resharding;
#[path = "operations/resharding_clients.rs"]
mod resharding_clients;
mod support;
#[path = "operations/upgrades.rs"]
mod upgrades;

use std::process::Child;

use meshvm_admin::{ClusterHealth, ClusterOptions, NodeHealth, bind_probe, wait_until};
use meshvm_protocol::NodeId;
use meshvm_workload::{Dataset, DatasetOptions, generate_dataset, get_workload_directory, verify_run};

use self::support::{TIMEOUT, TestCluster, wait_for_exit};

/// At `LAUNCH_RATE`, these outlast every test.
const PROGRAM_COUNT: usize = 6000;
const LAUNCH_RATE: &str = "--rate=20";
/// A cluster that grows from 3 nodes starts to relay, and stops when it shrinks again.
const RELAY_THRESHOLD: &str = "--relay-threshold=3";
const FIXED_SHARD_COUNT: &str = "--no-auto-reshard";

/// A reconciliation job that launches slowly until `finish`.
struct Load<'a> {
    test: &'a TestCluster,
    dataset: Dataset,
    client: Child,
}

impl<'a> Load<'a> {
    fn start(test: &'a TestCluster) -> Self {
        Self::start_job(test, import_dataset(test))
    }

    fn start_job(test: &'a TestCluster, dataset: Dataset) -> Self {
        let load = Self { test, dataset, client: spawn_job(test, &[LAUNCH_RATE]) };
        load.wait_for_more_results();
        load
    }

    fn wait_for_more_results(&self) {
        let measure = || std::fs::metadata(self.test.sandbox.get_path("results.jsonl")).map_or(0, |file| file.len());
        let old_length = measure();
        wait_until("more results have arrived", TIMEOUT, || Ok(measure() > old_length)).unwrap();
    }

    /// Runs the rest of the job at full speed through `address`, and verifies all results and records.
    fn finish(mut self, address: &str) {
        self.wait_for_more_results();
        assert!(self.client.try_wait().unwrap().is_none(), "{:?}", wait_for_exit(self.client));
        self.client.kill().unwrap();
        self.client.wait().unwrap();
        wait_for_exit(spawn_job(self.test, &["--address", address])).assert_success();
        self.test.run_client(&["export", "--output", "final.jsonl", "--address", address]).assert_success();
        let [results_path, export_path] = ["results.jsonl", "final.jsonl"].map(|name| self.test.sandbox.get_path(name));
        let verdict = verify_run(&self.dataset, &results_path, &export_path).unwrap();
        assert!(verdict.is_correct(), "{verdict}");
    }
}

fn import_dataset(test: &TestCluster) -> Dataset {
    let options = DatasetOptions {
        manifest_count: 1000,
        invoice_bytes: 4096..=4096,
        stop_counts: 5..=10,
        ..DatasetOptions::new(5, PROGRAM_COUNT)
    };
    let dataset = generate_dataset(&options, test.sandbox.scope.directory()).unwrap();
    test.run_client(&["import", "records.jsonl"]).assert_success();
    dataset
}

/// Repeats the import until no node has the first entry of any shard, so that a new replica needs a snapshot.
fn import_until_logs_are_truncated(test: &TestCluster) {
    // A checkpoint retains `--checkpoint-log-size` of log, and so the first one may delete nothing.
    let has_truncated_log = |node: &NodeHealth| node.counters.get("checkpoints_written") >= Some(&3);
    test.wait_for_health("every log is truncated", |health| {
        test.run_client(&["import", "records.jsonl"]).assert_success();
        health.nodes.iter().all(has_truncated_log)
    });
}

fn spawn_job(test: &TestCluster, arguments: &[&str]) -> Child {
    let program_path = get_workload_directory().join("reconcile.py");
    let program = program_path.to_str().unwrap();
    let common = ["run", program, "--job-id=load", "--inputs=inputs.jsonl", "--output=results.jsonl"];
    test.spawn_client(&[&common, arguments].concat())
}

/// Returns a free address on the cluster's own loopback host.
fn find_free_address(test: &TestCluster) -> String {
    let (host, _) = test.cluster.nodes()[0].address.rsplit_once(':').unwrap();
    bind_probe(host.parse().unwrap(), 0).unwrap().local_addr().unwrap().to_string()
}

fn start_joining_node(test: &TestCluster, seeds: &str, directory: &str, address: &str) -> Child {
    let arguments = ["--log=error", "node", "start", "--data-dir", directory, "--join", seeds, "--advertise", address];
    let node = test.spawn_client(&[&arguments[..], &[RELAY_THRESHOLD, FIXED_SHARD_COUNT]].concat());
    wait_until("the node serves", TIMEOUT, || Ok(test.cluster.monitor().get_node_status(address, TIMEOUT).is_ok()))
        .unwrap();
    node
}

fn list_replica_counts(health: &ClusterHealth) -> Vec<usize> {
    health.nodes.iter().map(|node| node.replica_count).collect()
}

#[test]
fn every_node_is_replaced_under_load() {
    let node_arguments = vec![RELAY_THRESHOLD.to_owned(), FIXED_SHARD_COUNT.to_owned()];
    let test = &TestCluster::start(ClusterOptions { node_arguments, shard_count: Some(3), ..ClusterOptions::new(3) });
    let load = Load::start(test);
    test.run_client(&["node", "remove", "1"]).assert_error("add a node first");
    test.run_client(&["node", "drain", "9"]).assert_error("node 9 is not a member");

    let (mut addresses, mut nodes) = (Vec::new(), Vec::new());
    for index in 0..3 {
        addresses.push(find_free_address(test));
        nodes.push(start_joining_node(
            test,
            &test.cluster.format_address_option(),
            &format!("new-{index}"),
            &addresses[index],
        ));
    }
    test.wait_for_health("the replicas are balanced", |health| list_replica_counts(health) == [2; 6]);
    assert_eq!(test.run_client(&["node", "drain", "1"]).assert_success().stdout, "node 1 is drained\n");
    test.run_client(&["node", "resume", "1"]).assert_success();
    test.wait_for_health("node 1 has replicas again", |health| list_replica_counts(health) == [2; 6]);

    let address = addresses.join(",");
    for node in test.cluster.nodes() {
        test.run_client(&["node", "remove", &node.id.to_string(), "--address", &address]).assert_success();
        node.kill().unwrap();
        load.wait_for_more_results();
    }
    // A joined node that loses its disk gets its id and its replicas back.
    test.run_client(&["cluster", "wait", "--address", &address]).assert_success();
    nodes[0].kill().unwrap();
    nodes[0].wait().unwrap();
    nodes[0] = start_joining_node(test, &address, "empty", &addresses[0]);
    let status = test.run_client(&["cluster", "wait", "--json", "--address", &address]).assert_success().parse_json();
    let ids: Vec<_> = status["nodes"].as_array().unwrap().iter().map(|node| node["id"].as_u64().unwrap()).collect();
    assert_eq!(ids, [4, 5, 6]);
    load.finish(&address);
}

#[test]
fn replicas_of_a_dead_node_are_rebuilt_and_survive_a_second_failure() {
    let node_arguments = vec!["--rebuild-timeout=3".to_owned(), "--checkpoint-log-size=1MiB".to_owned()];
    let test = &TestCluster::start(ClusterOptions { node_arguments, shard_count: Some(4), ..ClusterOptions::new(4) });
    let dataset = import_dataset(test);
    import_until_logs_are_truncated(test);
    let load = Load::start_job(test, dataset);
    let old_health = test.wait_for_health("the cluster is healthy", |health| health.is_healthy);
    assert!(old_health.nodes[0].replica_count > 0);
    test.cluster.get_node(NodeId(1)).kill().unwrap();
    let new_health = test.wait_for_health("the replicas are rebuilt", |health| {
        list_replica_counts(health) == [0, 5, 5, 5] && health.shards.iter().all(|shard| shard.is_healthy())
    });
    for (old, new) in old_health.nodes.iter().zip(&new_health.nodes).skip(1) {
        let snapshot_count = new.counters["snapshots_installed"] - old.counters["snapshots_installed"];
        assert!(snapshot_count as usize >= new.replica_count - old.replica_count, "{old:?} became {new:?}");
    }
    test.run_client(&["node", "remove", "1"]).assert_success();
    // With its old disk, the removed node must neither serve nor disturb.
    test.cluster.start_node(NodeId(1)).unwrap();
    test.cluster.get_node(NodeId(2)).kill().unwrap();
    load.finish(&test.cluster.format_address_option());
}

#[test]
fn a_dead_node_is_removed_after_its_successor_has_begun_to_take_replicas_of_live_nodes() {
    let node_arguments = vec!["--rebuild-timeout=86400".to_owned()];
    let test = &TestCluster::start(ClusterOptions { node_arguments, shard_count: Some(12), ..ClusterOptions::new(3) });
    let (seeds, address) = (test.cluster.format_address_option(), find_free_address(test));
    test.cluster.get_node(NodeId(1)).kill().unwrap();
    let mut node = start_joining_node(test, &seeds, "new", &address);
    wait_until("a move off a live node waits for node 1", TIMEOUT, || {
        let Ok(map) = test.cluster.monitor().get_cluster_map() else { return Ok(false) };
        let has_four_voters = |shard| map.get_replica_set(shard).configuration.joiner.is_some_and(|new| new.is_voter);
        let keeps_dead_node = |shard| map.get_replica_set(shard).target.contains(&NodeId(1));
        Ok(map.all_shards().any(|shard| has_four_voters(shard) && keeps_dead_node(shard)))
    })
    .unwrap();
    test.run_client(&["node", "remove", "1", "--no-wait"]).assert_success();
    test.wait_for_health("node 1 is removed", |health| health.is_healthy && list_replica_counts(health) == [13; 3]);
    node.kill().unwrap();
    node.wait().unwrap();
}

#[test]
fn a_founding_node_that_was_replaced_with_join_restarts_with_its_first_command() {
    let test = &TestCluster::start(ClusterOptions { shard_count: Some(3), ..ClusterOptions::new(4) });
    test.run_client(&["node", "drain", "4"]).assert_success();
    test.run_client(&["cluster", "wait"]).assert_success();
    let (node, seeds) = (test.cluster.get_node(NodeId(1)), test.cluster.format_address_option());
    node.wipe().unwrap();
    let mut replacement = start_joining_node(test, &seeds, node.data_directory.to_str().unwrap(), &node.address);
    test.run_client(&["cluster", "wait"]).assert_success();
    replacement.kill().unwrap();
    replacement.wait().unwrap();

    test.cluster.start_node(node.id).unwrap();
    test.cluster.wait_until_healthy(TIMEOUT).unwrap();
    assert_eq!(list_replica_counts(&test.cluster.get_health()), [4, 4, 4, 0]);
}

#[test]
fn join_rebuilds_a_node_whose_identity_is_damaged() {
    let test = &TestCluster::start(ClusterOptions { shard_count: Some(1), ..ClusterOptions::new(3) });
    let (node, seeds) = (test.cluster.get_node(NodeId(1)), test.cluster.format_address_option());
    let directory = node.data_directory.to_str().unwrap();
    node.kill().unwrap();
    std::fs::write(node.data_directory.join("node.json"), "{").unwrap();
    test.run_client(&["node", "start", "--data-dir", directory]).assert_error("--join");

    let mut replacement = start_joining_node(test, &seeds, directory, &node.address);
    test.run_client(&["cluster", "wait"]).assert_success();
    assert!(node.data_directory.join("damaged-1/node.json").exists());
    replacement.kill().unwrap();
    replacement.wait().unwrap();
}

#[test]
fn rolling_restart_fails_no_program() {
    let test = &TestCluster::start(ClusterOptions::new(4));
    let load = Load::start(test);
    for node in test.cluster.nodes() {
        node.kill().unwrap();
        load.wait_for_more_results();
        test.cluster.start_node(node.id).unwrap();
        test.run_client(&["cluster", "wait"]).assert_success();
    }
    load.finish(&test.cluster.format_address_option());
}

#[test]
fn backup_is_made_while_a_job_runs_and_is_restored_into_a_cluster_of_another_size() {
    let source = &TestCluster::start(ClusterOptions::new(3));
    let record = r#"{"partition": "p\n", "key": "", "value": [1.0, 1, -0.0, 1e300, 9223372036854775807, "é", {"b": null, "a": {}}]}"#;
    source.sandbox.write_file("special.jsonl", record);
    let load = Load::start(source);
    load.finish(&source.cluster.format_address_option());
    source.run_client(&["import", "special.jsonl"]).assert_success();

    source
        .sandbox
        .write_file("endless.py", "from meshvm import hop\ndef main(input):\n    while True:\n        hop(\"p\")\n");
    source.sandbox.write_file("one.jsonl", r#"{"id": "1", "input": 0}"#);
    let arguments =
        ["run", "endless.py", "--job-id=endless", "--inputs=one.jsonl", "--max-hops=4000000000", "--detach"];
    source.run_client(&arguments).assert_success();
    source.run_client(&["backup", "backup"]).assert_success();
    source.run_client(&["job", "cancel", "endless"]).assert_success();
    assert_eq!(source.run_client(&["job", "results", "endless"]).parse_json()["status"], "cancelled");
    source.run_client(&["backup", "backup"]).assert_error("exists");

    let destination = TestCluster::start(ClusterOptions::new(5));
    let backup_path = source.sandbox.get_path("backup");
    let backup = backup_path.to_str().unwrap();
    destination.run_client(&["restore", backup]).assert_success();
    let export = |test: &TestCluster| {
        let mut lines: Vec<_> =
            test.run_client(&["export"]).assert_success().stdout.lines().map(str::to_owned).collect();
        lines.sort();
        lines
    };
    let records = export(source);
    assert!(records.len() > PROGRAM_COUNT && records == export(&destination));
    // The restore has launched the endless program, so its repeat must not write until the cluster has had another job.
    let repeat = destination.run_client(&["restore", backup]).assert_success();
    assert!(repeat.stderr.contains("nothing is written again") && records == export(&destination), "{repeat:?}");
    destination.run_client(&["job", "cancel", "endless"]).assert_success();
    destination.sandbox.write_file("later.py", "def main(input):\n    return input\n");
    destination.run_client(&["run", "later.py", "--input=0"]).assert_success();
    destination.run_client(&["restore", backup]).assert_error("the cluster has records");
    source.sandbox.write_file("backup/records.jsonl.zst", records[1..].join("\n"));
    destination.run_client(&["restore", backup, "--overwrite"]).assert_error("is damaged");
}

#[test]
fn cluster_whose_nodes_all_discard_damaged_data_stalls() {
    assert_stall_after_loss(|test| {
        for node in test.cluster.nodes() {
            std::fs::write(node.data_directory.join("node.json"), "damaged").unwrap();
        }
    });
}

#[test]
fn cluster_whose_directories_are_all_emptied_stalls() {
    assert_stall_after_loss(|test| {
        test.cluster.nodes().iter().for_each(|node| std::fs::remove_dir_all(&node.data_directory).unwrap());
    });
}

fn assert_stall_after_loss(lose_data: impl FnOnce(&TestCluster)) {
    let test = &TestCluster::start(ClusterOptions::new(3));
    test.cluster.kill().unwrap();
    lose_data(test);
    test.cluster.nodes().iter().for_each(|node| assert!(test.cluster.start_node(node.id).unwrap()));
    test.wait_for_health("every replica reports the loss", |health| {
        let count_reports =
            |problems: &[String]| problems.iter().filter(|text| text.contains("no replica has any data")).count();
        health.shards.iter().all(|shard| shard.leader.is_none() && count_reports(&shard.problems) == 3)
    });
}
