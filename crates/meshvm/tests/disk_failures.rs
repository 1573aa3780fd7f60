//! Nodes whose syncs fail, or whose disks are full.
#![cfg(all(target_os = "linux", target_env = "gnu"))]

mod support;

use std::io::Write;
use std::process::Child;

use meshvm_admin::{ClusterOptions, ShardHealth, wait_until};
use meshvm_chaos::DiskFiller;
use meshvm_protocol::NodeId;
use rand::distr::{Alphanumeric, SampleString};
use rand::{SeedableRng, rngs::StdRng};

use self::support::{Sandbox, TIMEOUT, TestCluster, build_command, wait_for_exit};

const PROGRAM: &str = "
from meshvm import add, hop

def main(request):
    for index in range(10):
        hop(str(index))
        add('total', 'count', 1)
";
const PROGRAM_COUNT: usize = 50;
/// The failing calls, and the error that a node must report.
const FAULTS: [(&str, &str); 2] = [("sync", "Input/output error"), ("write", "its disk is full")];

fn start_cluster() -> TestCluster {
    let node_arguments = vec!["--checkpoint-log-size=1MiB".to_owned()];
    let test = TestCluster::start(ClusterOptions { node_arguments, ..ClusterOptions::new(3) });
    test.sandbox.compile_library("failing_disk", include_str!("support/failing_disk.c"));
    test
}

/// Restarts the node so that `calls` fail in its subdirectory `directory` once the file `trigger` exists.
fn restart_with_fault(test: &TestCluster, id: u32, calls: &str, directory: &str) -> Child {
    restart_with_arguments(test, id, calls, directory, &[])
}

/// Like `restart_with_fault`, with further `arguments` of `node start`.
fn restart_with_arguments(test: &TestCluster, id: u32, calls: &str, directory: &str, arguments: &[String]) -> Child {
    let node = test.cluster.get_node(NodeId(id));
    node.kill().unwrap();
    let mut command = build_command(["--log=error", "node", "start", "--data-dir"]);
    command.arg(&node.data_directory).args(arguments).env("LD_PRELOAD", test.sandbox.get_path("failing_disk.so"));
    command.env("FAULT_CALLS", calls).env("FAULT_PATH", node.data_directory.join(directory));
    let child = test.sandbox.spawn_command(command.env("FAULT_TRIGGER", test.sandbox.get_path("trigger")));
    wait_until("the cluster is healthy", TIMEOUT, || Ok(test.cluster.get_health().is_healthy)).unwrap();
    child
}

fn assert_exit(mut node: Child, expected_text: &str) {
    wait_until("the node has exited", TIMEOUT, || Ok(node.try_wait()?.is_some())).unwrap();
    wait_for_exit(node).assert_error(expected_text);
}

/// Also checks that no node has taken the error for damage.
fn repair_cluster(test: &TestCluster) {
    std::fs::remove_file(test.sandbox.get_path("trigger")).unwrap();
    test.cluster.start(TIMEOUT).unwrap();
    assert!(test.cluster.nodes().iter().all(|node| !node.data_directory.join("damaged-1").exists()));
}

#[test]
fn nothing_commits_while_two_logs_fail_and_the_job_then_runs_once() {
    let test = &start_cluster();
    test.sandbox.write_file("count.py", PROGRAM);
    let inputs: Vec<_> = (0..PROGRAM_COUNT).map(|index| format!(r#"{{"id": "{index}", "input": 0}}"#)).collect();
    test.sandbox.write_file("inputs.jsonl", inputs.join("\n"));
    for (job_count, (calls, expected_text)) in (1..).zip(FAULTS) {
        let run = ["run", "count.py", "--inputs=inputs.jsonl", "--job-id", calls];
        let nodes = [1, 2].map(|id| restart_with_fault(test, id, calls, "wal"));
        test.sandbox.write_file("trigger", "");
        let mut client = test.spawn_client(&[&run[..], &["--detach"]].concat());
        nodes.into_iter().for_each(|node| assert_exit(node, expected_text));
        client.kill().unwrap();
        assert_eq!(wait_for_exit(client).stdout, "", "a launch was acknowledged");

        repair_cluster(test);
        assert_eq!(test.run_client(&run).assert_success().parse_json_lines().len(), PROGRAM_COUNT);
        let records = test.run_client(&["export"]).assert_success().parse_json_lines();
        let counts: Vec<_> = records.iter().map(|record| &record["value"]["count"]).collect();
        assert_eq!(counts, [job_count * PROGRAM_COUNT; 10]);
    }
}

#[test]
fn node_whose_write_fails_on_a_full_disk_restarts_until_there_is_room() {
    let files = Sandbox::new();
    let filler = DiskFiller::new(&files.get_path(""));
    let test = &start_cluster();
    let mut node =
        restart_with_arguments(test, 1, "write", "wal", &[filler.format_node_argument().replace("{id}", "1")]);
    // Below the reserve, and above what a deletion needs.
    filler.limit_free_bytes(NodeId(1), Some(16 << 20)).unwrap();
    test.sandbox.write_file("trigger", "");
    wait_until("node 1 is down", TIMEOUT, || {
        test.run_client(&["job", "list"]);
        Ok(test.cluster.get_health().nodes[0].gauges.is_empty())
    })
    .unwrap();
    std::fs::remove_file(test.sandbox.get_path("trigger")).unwrap();
    test.wait_for_health("node 1 has restarted", |health| health.nodes[0].full_disk.is_some());
    filler.limit_free_bytes(NodeId(1), None).unwrap();
    test.wait_for_health("the cluster is healthy", |health| health.is_healthy);
    assert!(node.try_wait().unwrap().is_none());
    node.kill().unwrap();
    node.wait().unwrap();
}

/// After a power cut, only the sync marker shows that the last segment is missing.
#[test]
fn first_group_commit_of_a_segment_syncs_the_sync_marker() {
    const VALUE_BYTES: usize = 1 << 20;
    let test = &start_cluster();
    let mut random = StdRng::seed_from_u64(1);
    // Compression may save a quarter of each value.
    let records = (0..meshvm_storage::SEGMENT_BYTES as usize / VALUE_BYTES * 3 / 2).map(|index| {
        let value = Alphanumeric.sample_string(&mut random, VALUE_BYTES);
        serde_json::json!({"partition": index.to_string(), "key": "k", "value": value}).to_string()
    });
    test.sandbox.write_file("records.jsonl", Vec::from_iter(records).join("\n"));
    let node = restart_with_fault(test, 1, "sync", "wal/synced");
    test.sandbox.write_file("trigger", "");
    test.run_client(&["import", "records.jsonl"]).assert_success();
    assert_exit(node, "wal/synced: Input/output error");
}

/// Zeroes the records of the sync that has failed, as a power cut does that keeps only the segment header.
fn drop_unsynced_records(test: &TestCluster, id: u32) {
    const HEADER_BYTES: usize = 4096;
    let path = test.cluster.get_node(NodeId(id)).data_directory.join(format!("wal/{:020}.v4.log", 0));
    let mut content = std::fs::read(&path).unwrap();
    let synced_end = u64::from_le_bytes(*content.first_chunk().unwrap()) as usize;
    assert!(content[HEADER_BYTES + synced_end..].iter().any(|&byte| byte != 0), "node {id} has no unsynced record");
    content[HEADER_BYTES + synced_end..].fill(0);
    std::fs::write(path, content).unwrap();
}

#[test]
fn logs_that_lose_their_unsynced_writes_are_uncertain_until_they_have_caught_up() {
    let test = &start_cluster();
    let count_records = || test.run_client(&["export"]).assert_success().parse_json_lines().len();
    let wait_for_advice = |advice: &str| {
        let has_advice = |shard: &ShardHealth| shard.problems.iter().any(|problem| problem.contains(advice));
        test.wait_for_health(advice, |health| health.shards.iter().all(has_advice));
    };
    let accept_disks = ["cluster", "accept-disks", "--without-node=3"];
    test.sandbox.write_file("record.jsonl", r#"{"partition": "p", "key": "k", "value": 1}"#);
    test.run_client(&["import", "record.jsonl"]).assert_success();
    // The sync that fails is then that of a group commit, not that of an idle log.
    let node = restart_with_fault(test, 1, "group-sync", "wal/0");
    test.sandbox.write_file("trigger", "");
    test.run_client(&["import", "record.jsonl"]).assert_success();
    assert_exit(node, "Input/output error");
    test.cluster.kill().unwrap();
    drop_unsynced_records(test, 1);

    test.cluster.start_node(NodeId(2)).unwrap();
    for _ in 0..2 {
        test.cluster.get_node(NodeId(1)).kill().unwrap();
        test.cluster.start_node(NodeId(1)).unwrap();
        wait_for_advice("--without-node 3 --accept-uncertain");
        test.run_client(&accept_disks).assert_error("the log of node 1 ends in an incomplete group commit");
    }
    test.run_client(&[&accept_disks[..], &["--accept-uncertain"]].concat()).assert_success();
    assert_eq!(count_records(), 1);

    repair_cluster(test);
    // This commit follows the record that ends the uncertainty.
    test.cluster.get_node(NodeId(3)).kill().unwrap();
    test.run_client(&["import", "record.jsonl"]).assert_success();
    test.cluster.get_node(NodeId(1)).kill().unwrap();
    test.cluster.start_node(NodeId(1)).unwrap();
    wait_for_advice("--without-node 3`");
    test.run_client(&accept_disks).assert_success();
    assert_eq!(count_records(), 1);
}

#[test]
fn status_names_the_risk_of_accepting_an_uncertain_log_beside_an_empty_disk() {
    let test = &start_cluster();
    test.sandbox.write_file("record.jsonl", r#"{"partition": "p", "key": "k", "value": 1}"#);
    test.run_client(&["import", "record.jsonl"]).assert_success();
    test.cluster.kill().unwrap();
    let get_log_directory = |id| test.cluster.get_node(NodeId(id)).data_directory.join("wal");
    let segment_path = get_log_directory(1).join(format!("{:020}.v4.log", 0));
    std::fs::File::options().write(true).open(segment_path).unwrap().write_all(&[0; 512]).unwrap();
    std::fs::remove_dir_all(get_log_directory(3)).unwrap();
    for id in 1..=3 {
        test.cluster.start_node(NodeId(id)).unwrap();
    }
    let find_advice = |shard: &ShardHealth| {
        shard.problems.iter().find(|problem| problem.contains("no shard on other disks can confirm")).cloned()
    };
    test.wait_for_health("all shards wait for the operator", |health| {
        health.shards.iter().all(|shard| find_advice(shard).is_some_and(|text| text.contains("log may be uncertain")))
    });
    test.run_client(&["cluster", "accept-disks"]).assert_success();
    assert_eq!(test.run_client(&["export"]).assert_success().parse_json_lines().len(), 1);
}

#[test]
fn node_whose_checkpoint_fails_exits_and_loses_nothing() {
    let test = &start_cluster();
    let (mut random, mut expected) = (StdRng::seed_from_u64(1), Vec::new());
    for (calls, expected_text) in FAULTS {
        let records = (0..60).map(|index| {
            let value = Alphanumeric.sample_string(&mut random, 50_000);
            serde_json::json!({"partition": index.to_string(), "key": calls, "value": value}).to_string()
        });
        let records: Vec<_> = records.collect();
        test.sandbox.write_file("records.jsonl", records.join("\n"));
        expected.extend(records);
        let node = restart_with_fault(test, 1, calls, "store");
        test.sandbox.write_file("trigger", "");
        test.run_client(&["import", "records.jsonl"]).assert_success();
        assert_exit(node, expected_text);
        repair_cluster(test);
    }
    // The export is to read the disk of node 1.
    wait_until("node 1 leads shards again", TIMEOUT, || Ok(test.cluster.get_health().nodes[0].leader_count > 1))
        .unwrap();
    let records = test.run_client(&["export"]).assert_success().parse_json_lines();
    let mut actual: Vec<_> = records.iter().map(ToString::to_string).collect();
    actual.sort();
    expected.sort();
    assert!(actual == expected, "{} of {} records", actual.len(), expected.len());
}

#[test]
fn node_whose_merge_finds_the_disk_full_keeps_serving_and_merges_later() {
    let test = &start_cluster();
    let import_records = |version: usize| {
        let records =
            (0..100).map(|index| serde_json::json!({"partition": "p", "key": format!("{index:03}"), "value": version}));
        let records = Vec::from_iter(records);
        test.sandbox
            .write_file("records.jsonl", records.iter().map(|record| format!("{record}\n")).collect::<String>());
        test.run_client(&["import", "records.jsonl"]).assert_success();
        records
    };
    import_records(0);
    test.run_client(&["cluster", "compact"]).assert_success();
    let mut node = restart_with_fault(test, 1, "write", "store/records/1.partial");
    let expected = import_records(1);
    // After a start, the first file is the checkpoint's delta, and the second is the output of its merge.
    test.sandbox.write_file("trigger", "");
    let refusal = test.run_client(&["cluster", "compact", "1"]);
    assert!(refusal.code == Some(1) && refusal.stdout.contains("No space left on device"), "{refusal:?}");
    let count_files =
        || test.cluster.get_node(NodeId(1)).data_directory.join("store/records").read_dir().map(Iterator::count);
    wait_until("only the base and the delta are left", TIMEOUT, || Ok(count_files()? == 2)).unwrap();
    assert_eq!(test.run_client(&["export"]).assert_success().parse_json_lines(), expected);

    test.run_client(&["cluster", "compact", "1"]).assert_success();
    wait_until("only the new base is left", TIMEOUT, || Ok(count_files()? == 1)).unwrap();
    assert!(node.try_wait().unwrap().is_none(), "node 1 has exited");
    assert_eq!(test.run_client(&["export"]).assert_success().parse_json_lines(), expected);
}
