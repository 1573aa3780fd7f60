//! `run`, `job` and `check` against a real cluster.

#[path = "jobs/calls.rs"]
mod calls;
#[path = "jobs/isolation.rs"]
mod isolation;
#[path = "jobs/later_launches.rs"]
mod later_launches;
#[path = "jobs/lifecycle/mod.rs"]
mod lifecycle;
#[path = "jobs/listing.rs"]
mod listing;
#[path = "jobs/pipelines.rs"]
mod pipelines;
#[path = "jobs/refused_runs.rs"]
mod refused_runs;
#[path = "jobs/repeats.rs"]
mod repeats;
#[path = "jobs/retries.rs"]
mod retries;
#[path = "jobs/schedules.rs"]
mod schedules;
mod support;
#[path = "jobs/undo.rs"]
mod undo;
#[path = "jobs/undo_pipelines.rs"]
mod undo_pipelines;

use std::process::Child;

use meshvm_admin::{ClusterOptions, wait_until};
use serde_json::{Value, json};
use support::{Finished, Sandbox, TIMEOUT, TestCluster, wait_for_exit};

/// Counts each of its stops in a record, so that a program that runs twice changes the total.
const COUNTER_SOURCE: &str = "
from meshvm import add, hop

def main(request):
    for index in range(request['stop_count']):
        hop('counter/' + str(index % 5))
        add('total', 'count', 1)
    if request['stop_count'] == 1:
        print('about to fail')
        raise ValueError('one stop')
    return request['stop_count']
";
const ENDLESS_STOP_COUNT: u64 = 1 << 40;
const RUN: [&str; 4] = ["run", "counter.py", "--inputs", "inputs.jsonl"];

fn start_cluster(stop_counts: &[u64]) -> TestCluster {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    cluster.sandbox.write_file("counter.py", COUNTER_SOURCE);
    write_inputs(&cluster, stop_counts);
    cluster
}

fn write_inputs(cluster: &TestCluster, stop_counts: &[u64]) {
    let format_line =
        |(index, count)| format!("{}\n", json!({"id": format!("{index:04}"), "input": {"stop_count": count}}));
    cluster.sandbox.write_file("inputs.jsonl", stop_counts.iter().enumerate().map(format_line).collect::<String>());
}

fn spawn_run(cluster: &TestCluster, options: &str) -> Child {
    cluster.spawn_client(&RUN.into_iter().chain(options.split_whitespace()).collect::<Vec<_>>())
}

fn run_job(cluster: &TestCluster, options: &str) -> Finished {
    wait_for_exit(spawn_run(cluster, options))
}

fn count_stops(cluster: &TestCluster) -> u64 {
    let records = cluster.run_client(&["export"]).assert_success().parse_json_lines();
    records.iter().map(|record| record["value"]["count"].as_u64().unwrap()).sum()
}

fn wait_until_programs_run(cluster: &TestCluster) {
    wait_until("a program has written", TIMEOUT, || Ok(count_stops(cluster) > 0)).unwrap();
}

fn list_job_ids(cluster: &TestCluster) -> Vec<String> {
    let report = cluster.run_client(&["job", "list", "--json"]).assert_success().parse_json();
    report["jobs"].as_array().unwrap().iter().map(|job| job["id"].as_str().unwrap().to_owned()).collect()
}

/// Returns the results in input order, after checking that each of `program_count` programs has exactly one.
#[track_caller]
fn sort_results(finished: &Finished, program_count: usize) -> Vec<Value> {
    let mut results = finished.parse_json_lines();
    results.sort_by_key(|result| result["id"].to_string());
    let expected_ids: Vec<_> = (0..program_count).map(|index| json!(format!("{index:04}"))).collect();
    assert!(
        results.iter().map(|result| &result["id"]).eq(&expected_ids),
        "{} results: {}",
        results.len(),
        finished.stderr
    );
    results
}

#[test]
fn results_report_each_status_and_can_be_read_again() {
    let cluster = start_cluster(&[3, 1, 50]);
    let finished = run_job(&cluster, "--job-id mixed --max-hops 10");
    assert!(finished.code == Some(1) && finished.stderr.contains("2 ended early after writing"), "{finished:?}");
    let results = sort_results(&finished, 3);
    let get_field = |name: &str| results.iter().map(|result| result[name].clone()).collect::<Value>();
    assert_eq!(get_field("status"), json!(["completed", "failed", "hops_exhausted"]));
    assert_eq!(get_field("aborted"), json!([false, false, false]));
    assert_eq!(get_field("value"), json!([3, null, null]));
    assert_eq!(get_field("write_count"), json!([3, 1, 10]));
    assert_eq!(get_field("output"), json!([null, "about to fail\n", null]));
    assert_eq!(results[1]["error"]["type"], "ValueError");
    assert_eq!(count_stops(&cluster), 14);

    let reread = cluster.run_client(&["job", "results", "mixed"]);
    assert_eq!((reread.code, sort_results(&reread, 3)), (Some(1), results.clone()));
    assert_eq!(cluster.run_client(&["job", "results", "mixed", "--status", "failed"]).parse_json(), results[1]);
    let status = cluster.run_client(&["job", "status", "mixed", "--json"]).assert_success().parse_json();
    assert_eq!(status["status_counts"], json!({"completed": 1, "hops_exhausted": 1, "failed": 1}));

    run_job(&cluster, "--retry-failed mixed").assert_error("--repeat-writes");
    for _ in 0..2 {
        assert_eq!(run_job(&cluster, "--retry-failed mixed --repeat-writes").parse_json_lines().len(), 2);
        assert_eq!(count_stops(&cluster), 14 + 51);
    }
}

#[test]
fn killed_client_is_resumed_without_running_a_program_twice() {
    for options in ["", "--job-id named"] {
        let cluster = start_cluster(&[4; 2000]);
        let mut client = spawn_run(&cluster, &format!("{options} --rate 5"));
        wait_until_programs_run(&cluster);
        client.kill().unwrap();
        client.wait().unwrap();

        let partial = cluster.run_client(&["job", "results", &list_job_ids(&cluster)[0]]);
        assert!(partial.code == Some(1) && partial.stderr.contains("launching was interrupted"), "{partial:?}");
        let finished = run_job(&cluster, options).assert_success();
        sort_results(&finished, 2000);
        assert_eq!(finished.stderr.contains("resuming job"), options.is_empty());
        assert_eq!((count_stops(&cluster), list_job_ids(&cluster).len()), (8000, 1));

        // Only a job id makes a finished run repeatable.
        sort_results(&run_job(&cluster, options).assert_success(), 2000);
        assert_eq!(count_stops(&cluster), if options.is_empty() { 16000 } else { 8000 });
    }
}

#[test]
fn conflicting_relaunch_is_refused_and_keeps_the_output_file() {
    let cluster = start_cluster(&[2]);
    run_job(&cluster, "--job-id a --output results.jsonl").assert_success();
    let read_output = || std::fs::read_to_string(cluster.sandbox.get_path("results.jsonl")).unwrap();
    let output = read_output();
    run_job(&cluster, "--job-id a --gas 1000").assert_error("already exists with another");
    run_job(&cluster, "--job-id a --placement move").assert_error("already exists with another");
    write_inputs(&cluster, &[3]);
    run_job(&cluster, "--job-id a --output results.jsonl").assert_error("with another input");
    run_job(&cluster, "--output inputs.jsonl").assert_error("would overwrite");
    cluster.sandbox.write_file("counter.py", "def main(request):\n    return 0\n");
    run_job(&cluster, "--job-id a").assert_error("already exists with another");
    assert_eq!((count_stops(&cluster), output.lines().count(), read_output()), (2, 1, output));
}

#[test]
fn invalid_input_launches_nothing() {
    let cluster = start_cluster(&[]);
    let line = "{\"id\": \"a\", \"input\": {\"stop_count\": 2}}\n";
    for (second_line, expected) in [(line, "line 2: the id \"a\" is already used"), ("{", "line 2: invalid JSON")] {
        cluster.sandbox.write_file("inputs.jsonl", format!("{line}{second_line}"));
        run_job(&cluster, "").assert_error(expected);
    }
    cluster.run_client(&["run", "counter.py", "--input", "{"]).assert_error("invalid JSON");
    cluster.run_client(&["job", "results", "missing"]).assert_error("no job \"missing\"");
    cluster.run_client(&["run", "counter.py", "--input", "1", "--job-id", ""]).assert_error("the job id is empty");
    assert!(list_job_ids(&cluster).is_empty());

    let single = cluster.run_client(&["run", "counter.py", "--input", r#"{"stop_count": 2}"#]).assert_success();
    assert_eq!(single.parse_json()["value"], 2);
}

#[test]
fn cancelled_programs_report_exactly_their_applied_writes() {
    let cluster = start_cluster(&[ENDLESS_STOP_COUNT; 200]);
    let detached = run_job(&cluster, "--detach --max-hops 4000000000").assert_success();
    let job_id = detached.stdout.trim();
    wait_until_programs_run(&cluster);
    cluster.run_client(&["job", "cancel", job_id]).assert_success();

    let finished = cluster.run_client(&["job", "results", job_id]);
    let results = sort_results(&finished, 200);
    assert!(finished.code == Some(1) && results.iter().all(|result| result["status"] == "cancelled"));
    assert_eq!(
        count_stops(&cluster),
        results.iter().map(|result| result["write_count"].as_u64().unwrap()).sum::<u64>()
    );
}

#[test]
fn deleted_job_stops_and_refuses_a_late_retry() {
    let cluster = start_cluster(&[ENDLESS_STOP_COUNT; 2000]);
    let options = "--job-id old --max-hops 4000000000 --rate 10 --output results.jsonl";
    let launching_client = spawn_run(&cluster, options);
    wait_until_programs_run(&cluster);
    for _ in 0..2 {
        cluster.run_client(&["job", "delete", "old"]).assert_success();
    }
    let stop_count = count_stops(&cluster);
    wait_for_exit(launching_client).assert_error("deleted");

    cluster.cluster.kill().unwrap();
    cluster.cluster.start(TIMEOUT).unwrap();
    run_job(&cluster, options).assert_error("deleted");
    for command in ["results", "status", "cancel"] {
        cluster.run_client(&["job", command, "old"]).assert_error("deleted");
    }
    assert_eq!((count_stops(&cluster), list_job_ids(&cluster).len()), (stop_count, 0));
}

#[test]
fn check_reports_the_position_of_a_compile_error() {
    let sandbox = Sandbox::new();
    sandbox.write_file("counter.py", COUNTER_SOURCE);
    sandbox.run_meshvm("check counter.py").assert_success();
    sandbox.write_file("invalid.py", "def main(request):\n    import os\n");
    sandbox.run_meshvm("check invalid.py").assert_error("invalid.py:2:");
    sandbox.run_meshvm("run invalid.py --input 1").assert_error("invalid.py:2:");
    sandbox.run_meshvm("run counter.py --input 1").assert_error("--address");
}

#[test]
fn run_through_gateways_applies_each_stop_once_while_a_gateway_is_killed() {
    let cluster = start_cluster(&[4; 600]);
    let count_forwarded_requests = |health: &meshvm_admin::ClusterHealth| {
        health.nodes.iter().filter_map(|node| Some((*node.counters.get("requests_forwarded")?, node.id))).max()
    };
    let run = spawn_run(&cluster, "--gateways 1 --rate 300 --job-id forwarded");
    let health = cluster.wait_for_health("a gateway has forwarded requests", |health| {
        count_forwarded_requests(health).is_some_and(|(count, _)| count > 20)
    });
    cluster.cluster.get_node(count_forwarded_requests(&health).unwrap().1).kill().unwrap();
    let results = sort_results(&wait_for_exit(run).assert_success(), 600);
    let reread = cluster.run_client(&["job", "results", "forwarded", "--gateways", "1"]).assert_success();
    assert_eq!((count_stops(&cluster), sort_results(&reread, 600)), (2400, results));
}
