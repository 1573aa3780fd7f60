//! The pipeline of `examples/`, parameters, chained jobs and profiles.

use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use serde_json::{Value, json};

use crate::listing::list_fields;
use crate::repeats::run_command;
use crate::start_cluster;
use crate::support::{Finished, TIMEOUT, TestCluster, get_executable, send_request, wait_for_exit};

const EXAMPLE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/pipeline");

/// Runs the example, and kills each of its commands that names `killed_job` after `timeout_seconds`.
fn run_pipeline(cluster: &TestCluster, day: &str, killed_job: &str, timeout_seconds: f64) -> Finished {
    let wrapper = format!(
        "#!/bin/sh\ncase \"$2 $3\" in *{killed_job}*) limit={timeout_seconds};; *) limit=0;; esac\n\
         exec timeout --foreground --signal KILL $limit {:?} \"$@\"\n",
        get_executable()
    );
    // A file that this process has open for writing while another test forks could not be executed.
    cluster.sandbox.write_file("wrapper", wrapper);
    std::fs::set_permissions(cluster.sandbox.get_path("wrapper"), PermissionsExt::from_mode(0o700)).unwrap();
    let script = format!("cp wrapper meshvm && PATH=$PWD:$PATH exec '{EXAMPLE_DIRECTORY}/nightly.sh' {day}");
    let addresses: Vec<_> = cluster.cluster.nodes().iter().map(|node| node.address.to_string()).collect();
    let mut command = Command::new("sh");
    command.args(["-c", &script]).env("MESHVM_ADDRESS", addresses.join(",")).env_remove("MESHVM_CREDENTIALS");
    wait_for_exit(cluster.sandbox.spawn_command(&mut command))
}

#[test]
fn example_pipeline_bills_once_although_it_is_killed_and_repeated() {
    let cluster = start_cluster(&[]);
    run_pipeline(&cluster, "2027-01-01", "none", 0.0).assert_success();
    assert_eq!(list_fields(&cluster, "", "outcome planned_count"), json!(vec![json!(["completed", 0]); 3]));

    cluster.run_client(&["import", &format!("{EXAMPLE_DIRECTORY}/records.jsonl")]).assert_success();
    // Kills the job's commands later and later, until they end by themselves.
    let repeat_until_exit = |job: &str| {
        let runs = (0..).map(|step| run_pipeline(&cluster, "2027-01-08", job, 0.002 * 1.2_f64.powi(step)));
        let (kill_count, finished) = runs.enumerate().find(|(_, run)| !matches!(run.code, Some(124 | 137))).unwrap();
        assert!(kill_count > 0);
        finished
    };
    for job in ["weigh", "price"] {
        let finished = repeat_until_exit(job);
        assert!(finished.code == Some(1) && finished.stderr.contains("2 completed, 1 failed"), "{finished:?}");
    }
    cluster.sandbox.write_file("rate.jsonl", r#"{"partition": "rates", "key": "south", "value": 300}"#);
    run_command(&cluster, "import rate.jsonl").assert_success();
    cluster.cluster.nodes()[1].kill().unwrap();
    repeat_until_exit("bill").assert_success();
    cluster.cluster.start(TIMEOUT).unwrap();
    repeat_until_exit("price").assert_success();
    let get_balance = |customer| run_command(&cluster, &format!("get customer/{customer} balance")).parse_json();
    assert_eq!(["acme", "globex"].map(get_balance), [json!({"cents": 1300}), json!({"cents": 50})]);
    assert_eq!(list_fields(&cluster, "--limit 3", "outcome planned_count"), json!(vec![json!(["completed", 3]); 3]));
}

#[test]
fn http_chains_jobs_over_partitions_with_parameters() {
    let cluster = start_cluster(&[2]);
    crate::run_job(&cluster, "").assert_success();
    let launch_job = |job_id: &str, mut body: Value| {
        body["job_id"] = job_id.into();
        body["source"] = "import meshvm\ndef main(request):\n    return [request, meshvm.get_parameters()]".into();
        send_request(&cluster, 0, "POST /v1/jobs", &body.to_string()).0
    };
    assert_eq!(launch_job("first", json!({"partitions": "counter/1", "parameters": {"limit": 1.5}})), 200);
    assert_eq!(launch_job("second", json!({"inputs_from": "first"})), 200);
    let result = run_command(&cluster, "job results second").assert_success().parse_json();
    let expected = json!([[{"partition": "counter/1"}, {"limit": 1.5}], null]);
    assert_eq!((&result["id"], &result["value"]), (&json!("counter/1"), &expected));

    assert_eq!(launch_job("both", json!({"inputs_from": "first", "partitions": ""})), 400);
    for (job_id, member, value) in [("empty", "partitions", "missing/"), ("next", "inputs_from", "empty")] {
        assert_eq!(launch_job(job_id, json!({member: value})), 400);
        assert_eq!(launch_job(job_id, json!({member: value, "allow_empty": true})), 200);
    }
    run_command(&cluster, "run counter.py --partitions missing/ --allow-empty --dry-run").assert_success();
}

#[test]
fn profile_and_trace_show_the_one_slow_stop_of_a_long_program() {
    let cluster = start_cluster(&[2, 400, 3]);
    let source = "
from meshvm import hop

def main(request):
    for index in range(1, request['stop_count'] + 1):
        hop('slow' if index == 150 else 'ordinary/' + str(index))
        for _ in range(300_000_000 if index == 150 else 0):
            pass
";
    cluster.sandbox.write_file("counter.py", source);
    crate::run_job(&cluster, "--job-id a --gas 100000000000").assert_success();
    let trace = run_command(&cluster, "program trace a 0001 --json").assert_success().parse_json();
    let stops = trace["stops"].as_array().unwrap();
    assert!(stops.len() < 200 && stops.iter().any(|stop| stop["index"] == 150 && stop["partition"] == "slow"));

    let profile = run_command(&cluster, "job profile a --json").assert_success().parse_json();
    assert_eq!((&profile["finished_count"], &profile["slowest_programs"][0]["id"]), (&json!(3), &json!("0001")));
    let partitions = profile["partitions"].as_array().unwrap();
    let busiest = partitions.iter().max_by_key(|partition| partition["running_us"].as_u64()).unwrap();
    assert_eq!((&busiest["partition"], &busiest["stop_count"]), (&json!("slow"), &json!(1)));
    assert!(run_command(&cluster, "job profile a").assert_success().stdout.contains("QUEUEING_MS"));
}

#[test]
fn profile_counts_the_stops_that_a_long_trace_has_lost() {
    let cluster = crate::undo::start_cluster(2);
    cluster
        .sandbox
        .write_file("walk.py", "from meshvm import hop\ndef main(count):\n for index in range(count): hop(str(index))");
    let result = run_command(&cluster, "run walk.py --job-id walk --input 1000").assert_success().parse_json();
    let profile = run_command(&cluster, "job profile walk --json").assert_success().parse_json();
    assert_eq!((&profile["stop_count"], &profile["gas_used"]), (&json!(1001), &result["gas_used"]));
    let trace = run_command(&cluster, "program trace walk 0 --json").assert_success().parse_json();
    assert_eq!(profile["unrecorded"]["stop_count"], 1001 - trace["stops"].as_array().unwrap().len());
    assert!(run_command(&cluster, "job profile walk").stdout.contains("(not recorded"));
}
