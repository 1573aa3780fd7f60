//! Long stops, and the other work of a cluster beside them.

use meshvm_admin::{ClusterOptions, wait_until};
use meshvm_workload::bad_programs;
use serde_json::{Value, json};

use crate::support::{TIMEOUT, TestCluster, wait_for_exit};
use crate::{run_job, start_cluster};

/// No program reaches it during a test.
const UNLIMITED_GAS: &str = "1000000000000000";

fn sum_counter(cluster: &TestCluster, name: &str) -> u64 {
    cluster.cluster.get_health().nodes.iter().map(|node| node.counters[name]).sum()
}

fn run_program(cluster: &TestCluster, source: &str, input: &Value) -> Value {
    cluster.sandbox.write_file("program.py", source);
    cluster.run_client(&["run", "program.py", "--gas", UNLIMITED_GAS, "--input", &input.to_string()]).parse_json()
}

#[test]
fn small_job_finishes_beside_endless_programs_on_its_partitions_and_cancellation_ends_them() {
    let cluster = start_cluster(&[10; 111]);
    cluster.sandbox.write_file("bad.py", bad_programs::SOURCE);
    cluster.sandbox.write_file("bad.jsonl", bad_programs::format_inputs(900, |index| format!("counter/{}", index % 7)));
    let launch = ["run", "bad.py", "--inputs", "bad.jsonl", "--gas", UNLIMITED_GAS, "--job-id", "bad"];
    let bad_run = cluster.spawn_client(&[&launch[..], &["--output", "results.jsonl"]].concat());
    let wait_for_workers = |description, count| {
        cluster.wait_for_health(description, |health| {
            health.nodes.iter().all(|node| node.gauges.get("busy_workers") == Some(&count))
        })
    };
    wait_for_workers("all workers are busy", 2);

    assert_eq!(run_job(&cluster, "").assert_success().parse_json_lines().len(), 111);
    let source = "from meshvm import hop\ndef main(request):\n    hop('counter/1')\n    return sum(range(request))";
    assert_eq!(run_program(&cluster, source, &json!(1_000_000))["value"], 499_999_500_000u64);
    assert!(sum_counter(&cluster, "tasks_preempted") > 0);

    cluster.run_client(&["job", "cancel", "bad"]).assert_success();
    wait_for_exit(bad_run);
    let results = cluster.run_client(&["job", "results", "bad", "--status", "cancelled"]).parse_json_lines();
    assert_eq!(results.len(), 900);
    wait_for_workers("all workers are idle", 0);
}

#[test]
fn long_stop_ends_while_its_partition_and_its_records_are_imported_without_a_break() {
    let source = "
from meshvm import get, hop, scan
def main(request):
    hop('busy')
    before = scan(request)
    sum(range(20_000_000))
    return [len(before), before == scan(request), get('stable/04999')]
";
    let cluster = start_cluster(&[]);
    let format_record = |key: &str| format!("{}\n", json!({"partition": "busy", "key": key, "value": "v".repeat(200)}));
    cluster.sandbox.write_file(
        "stable.jsonl",
        String::from_iter((0..5000).map(|index| format_record(&format!("stable/{index:05}")))),
    );
    cluster.run_client(&["import", "stable.jsonl"]).assert_success();
    let mut import_count = 0;
    for prefix in ["stable/", ""] {
        let result = std::thread::scope(|scope| {
            let run = scope.spawn(|| run_program(&cluster, source, &json!(prefix)));
            let import_record = || {
                import_count += 1;
                cluster.sandbox.write_file("new.jsonl", format_record(&format!("new/{import_count}")));
                cluster.run_client(&["import", "new.jsonl"]).assert_success();
                Ok(run.is_finished())
            };
            wait_until("the long stop has ended", TIMEOUT, import_record).unwrap();
            run.join().unwrap()["value"].take()
        });
        assert!(result[0].as_u64() >= Some(5000) && result[1] == true && result[2] == "v".repeat(200), "{result}");
        if !prefix.is_empty() {
            assert_eq!(sum_counter(&cluster, "tasks_outdated"), 0);
        }
    }
    assert!(sum_counter(&cluster, "pages_requested") > 0);
}

#[test]
fn panic_of_the_vm_fails_its_program_and_keeps_the_writes_before_it() {
    let node_arguments = vec!["--vm-panic-partition=second".to_owned()];
    let cluster = TestCluster::start(ClusterOptions { node_arguments, ..ClusterOptions::new(3) });
    let source = "from meshvm import hop, put\ndef main(request):\n    for name in request:\n        hop(name)\n        put('key', 1); print(name)";
    let result = run_program(&cluster, source, &json!(["first", "second", "third"]));
    assert_eq!(result["output"], "first\nsecond\n");
    assert_eq!((&result["status"], &result["error"]["type"]), (&json!("failed"), &json!("InternalError")), "{result}");
    assert_eq!(run_program(&cluster, source, &json!(["fourth"]))["status"], "completed");
    let records = cluster.run_client(&["export"]).assert_success().parse_json_lines();
    let mut partitions = Vec::from_iter(records.iter().map(|record| record["partition"].as_str().unwrap()));
    partitions.sort_unstable();
    assert_eq!((partitions, sum_counter(&cluster, "vm_panics")), (vec!["first", "fourth", "second"], 1));
}

#[test]
fn endless_reads_of_an_atomic_program_fail_at_the_limit_of_its_locks() {
    let source = "
from meshvm import atomic, get, hop
@atomic
def main(request):
    hop('reads')
    for index in range(10**12):
        get('k' * 990 + str(index))
";
    let result = run_program(&start_cluster(&[]), source, &json!(null));
    assert_eq!(
        (&result["error"]["type"], &result["error"]["partition"]),
        (&json!("TransactionTooLarge"), &json!("reads"))
    );
}

#[test]
fn cancellation_ends_a_run_with_a_rate() {
    let cluster = start_cluster(&[2; 5000]);
    let client = crate::spawn_run(&cluster, "--job-id slow --rate 2");
    crate::wait_until_programs_run(&cluster);
    cluster.run_client(&["job", "cancel", "slow"]).assert_success();
    let stop_count = crate::count_stops(&cluster);
    let finished = std::thread::spawn(|| wait_for_exit(client));
    wait_until("the run has ended", TIMEOUT, || Ok(finished.is_finished())).unwrap();
    assert_eq!(crate::sort_results(&finished.join().unwrap(), 5000)[4999]["status"], "cancelled");
    assert_eq!(crate::count_stops(&cluster), stop_count);
}

#[test]
fn endless_stop_starts_again_when_its_record_is_imported() {
    let source =
        "from meshvm import get, hop\ndef main(request):\n    hop('gate')\n    while not get('open'):\n        pass";
    let cluster = start_cluster(&[]);
    cluster.sandbox.write_file("gate.py", source);
    cluster.sandbox.write_file("gate.jsonl", json!({"partition": "gate", "key": "open", "value": true}).to_string());
    let mut run = cluster.spawn_client(&["run", "gate.py", "--input", "0", "--gas", UNLIMITED_GAS]);
    wait_until("the stop runs on a worker", TIMEOUT, || Ok(sum_counter(&cluster, "tasks_started") > 0)).unwrap();
    cluster.run_client(&["import", "gate.jsonl"]).assert_success();
    wait_until("the run has ended", TIMEOUT, || Ok(run.try_wait()?.is_some())).unwrap();
    wait_for_exit(run).assert_success();
}
