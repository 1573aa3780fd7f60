//! `program trace` against a real cluster.

mod support;

use meshvm_admin::{ClusterOptions, wait_until};
use serde_json::{Value, json};
use support::{TIMEOUT, TestCluster};

/// Makes `index` writes at each partition of the request, and never leaves the partition `endless`.
const SOURCE: &str = "
from meshvm import hop, put

def main(partitions):
    for index, partition in enumerate(partitions):
        hop(partition)
        for key in range(index % 3):
            put(str(key), 1)
        while partition == 'endless':
            pass
        assert partition != 'invalid', 'bad partition'
        print(index)
";

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    cluster.sandbox.write_file("plain.py", SOURCE);
    cluster.sandbox.write_file("atomic.py", SOURCE.replace("put\n\n", "put, atomic\n@atomic\n"));
    cluster
}

/// Launches the program `0` of the job `job_id`.
fn launch_program(cluster: &TestCluster, file_name: &str, job_id: &str, partitions: &[&str], options: &[&str]) {
    let input = json!(partitions).to_string();
    let arguments = ["run", file_name, "--detach", "--gas=9000000000000", "--job-id", job_id, "--input", &input];
    cluster.run_client(&[&arguments, options].concat()).assert_success();
}

/// Waits until the trace has `expected` at the JSON pointer `pointer`, and returns it.
fn wait_for_trace(cluster: &TestCluster, job_id: &str, pointer: &str, expected: &str) -> Value {
    let mut trace = Value::Null;
    let result = wait_until(&format!("{pointer} is {expected}"), TIMEOUT, || {
        trace = cluster.run_client(&["program", "trace", job_id, "0", "--json"]).assert_success().parse_json();
        Ok(trace.pointer(pointer).is_some_and(|value| value == expected))
    });
    assert!(result.is_ok(), "{result:?}: {trace}");
    trace
}

fn list_field(trace: &Value, name: &str) -> Vec<Value> {
    trace["stops"].as_array().unwrap().iter().map(|stop| stop[name].clone()).collect()
}

#[test]
fn stops_of_a_finished_program_add_up_to_its_result() {
    let cluster = start_cluster();
    for (file_name, placement) in [("plain.py", "move"), ("plain.py", "fetch"), ("atomic.py", "auto")] {
        launch_program(&cluster, file_name, placement, &["a", "b\n", "c", "invalid"], &["--placement", placement]);
        let trace = wait_for_trace(&cluster, placement, "/status", "failed");
        let result = cluster.run_client(&["job", "results", placement]).parse_json();
        assert_eq!((&result["error"]["partition"], &result["error"]["hop"]), (&json!("invalid"), &json!(4)));
        assert_eq!(json!(list_field(&trace, "partition")), json!([null, "a", "b\n", "c", "invalid"]));
        assert_eq!(list_field(&trace, "write_count"), [0, 0, 1, 2, 0]);
        assert_eq!(list_field(&trace, "gas_used").iter().filter_map(Value::as_u64).sum::<u64>(), result["gas_used"]);
        assert_eq!(trace["stops"][1]["shard"], cluster.cluster.map().locate_partition("a").0);
        assert!(list_field(&trace, "epoch").iter().all(|epoch| epoch.as_u64() > Some(0)));
        let created_at_ms = &cluster.run_client(&["job", "status", placement, "--json"]).parse_json()["created_at_ms"];
        assert!(trace["finished_at_us"].as_u64().unwrap().abs_diff(created_at_ms.as_u64().unwrap() * 1000) < 1 << 30);
    }
    let text = cluster.run_client(&["program", "trace", "move", "0"]).assert_success().stdout;
    assert!(text.contains("  1  b\\n\n") && text.ends_with("AssertionError: bad partition\n"), "{text}");
    cluster.run_client(&["program", "trace", "move", "1"]).assert_error("no program \"1\"");
}

#[test]
fn running_programs_say_what_they_wait_for() {
    let cluster = start_cluster();
    let mut partitions = vec!["long"; 999];
    partitions.push("endless");
    launch_program(&cluster, "plain.py", "long", &partitions, &[]);
    wait_for_trace(&cluster, "long", "/position/partition", "endless");
    let trace = wait_for_trace(&cluster, "long", "/position/waits_for", "execution");
    let indexes = list_field(&trace, "index");
    assert!(indexes.len() < 500 && indexes[..3] == [0, 1, 2] && indexes.ends_with(&[json!(998), json!(999)]));
    assert_eq!(trace["position"]["partition"], "endless");

    launch_program(&cluster, "atomic.py", "holder", &["a", "locked", "endless"], &[]);
    wait_for_trace(&cluster, "holder", "/position/partition", "endless");
    wait_for_trace(&cluster, "holder", "/position/waits_for", "execution");
    launch_program(&cluster, "plain.py", "blocked", &["b", "locked"], &[]);
    let trace = wait_for_trace(&cluster, "blocked", "/position/waits_for", "lock");
    assert_eq!(trace["position"]["description"], r#"it waits for job "holder" to release the key "0""#);

    for job_id in ["holder", "long"] {
        cluster.run_client(&["job", "cancel", job_id]).assert_success();
    }
    assert_eq!(cluster.run_client(&["job", "results", "holder"]).parse_json()["output"], "0\n1\n");
    wait_for_trace(&cluster, "blocked", "/status", "completed");
}

#[test]
fn writer_of_a_key_that_a_long_stop_has_read_waits_for_the_partition() {
    let cluster = start_cluster();
    let header = "from meshvm import get, hop, put\ndef main(_):\n";
    cluster.sandbox.write_file("reader.py", format!("{header} hop('p')\n get('k')\n while True: pass"));
    cluster.sandbox.write_file("writer.py", format!("{header} while True:\n  hop('p')\n  put('k', 1)\n  hop('q')"));
    launch_program(&cluster, "reader.py", "reader", &[], &["--placement=move"]);
    wait_for_trace(&cluster, "reader", "/position/waits_for", "execution");

    // The first write outdates the reader's run, and its second run protects the key.
    launch_program(&cluster, "writer.py", "writer", &[], &["--placement=move", "--max-hops=4000000000"]);
    cluster.wait_for_health("the writer is deferred", |health| {
        health.nodes.iter().any(|node| node.counters.get("writers_deferred") > Some(&0))
    });
    let position = &wait_for_trace(&cluster, "writer", "/position/waits_for", "partition")["position"];
    assert_eq!(position["partition"], "p");
    assert_eq!(position["description"], "it waits for its turn, behind 0 queued stops");
}

#[test]
fn transfer_that_a_new_leader_hands_on_is_shown_as_revived() {
    let cluster = start_cluster();
    launch_program(&cluster, "plain.py", "job", &["a", "endless"], &[]);
    wait_for_trace(&cluster, "job", "/position/partition", "endless");
    let trace = wait_for_trace(&cluster, "job", "/position/waits_for", "execution");
    assert_eq!(trace["stops"][1]["revived_in_epoch"], Value::Null);

    cluster.cluster.kill().unwrap();
    cluster.cluster.start(TIMEOUT).unwrap();
    cluster.run_client(&["job", "cancel", "job"]).assert_success();
    let stop = &wait_for_trace(&cluster, "job", "/status", "cancelled")["stops"][1];
    assert!(stop["revived_in_epoch"].as_u64() > stop["epoch"].as_u64(), "{stop}");
}

#[test]
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn times_follow_a_clock_that_is_corrected_after_the_start() {
    let test = start_cluster();
    test.sandbox.compile_library("wrong_clock", include_str!("support/wrong_clock.c"));
    test.sandbox.write_file("wrong-clock", "");
    test.cluster.stop().unwrap();
    let _nodes = Vec::from_iter(test.cluster.nodes().iter().map(|node| {
        let mut command = support::build_command(["--log=error", "node", "start", "--data-dir"]);
        command.arg(&node.data_directory).env("LD_PRELOAD", test.sandbox.get_path("wrong_clock.so"));
        test.sandbox.spawn_command(&mut command)
    }));
    test.wait_for_health("the cluster is healthy", |health| health.is_healthy);
    std::fs::remove_file(test.sandbox.get_path("wrong-clock")).unwrap();
    launch_program(&test, "plain.py", "job", &["a"], &[]);
    let finished_at_us = wait_for_trace(&test, "job", "/status", "completed")["finished_at_us"].as_u64().unwrap();
    let age = std::time::UNIX_EPOCH.elapsed().unwrap().abs_diff(std::time::Duration::from_micros(finished_at_us));
    assert!(age < 2 * TIMEOUT, "{age:?}");
}
