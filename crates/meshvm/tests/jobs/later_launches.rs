//! Results of a job to which another client adds programs meanwhile.

use std::process::Child;
use std::time::Duration;

use meshvm_admin::ClusterOptions;
use meshvm_client::{Client, ClientOptions};
use serde_json::json;
use tokio::time::timeout;

use crate::support::{TIMEOUT, TestCluster, wait_for_exit};

/// An input of 0 ends at once. An input of 1 runs until the record `second` exists, and any other until `first` does.
const BLOCKING_SOURCE: &str = "
from meshvm import get, hop

def main(request):
    while request != 0:
        hop('other')
        hop('flags')
        if get('second' if request == 1 else 'first') is not None:
            break
    return 1

def combine(left, right):
    return left + right
";
const BUDGETS: &str = "--max-hops 1000000000 --gas 1000000000000";
/// A reader that stops at a result count ends within this time.
const EARLY_END_TIMEOUT: Duration = Duration::from_millis(500);

fn run_command(cluster: &TestCluster, command: &str) {
    cluster.run_client(&Vec::from_iter(command.split(' '))).assert_success();
}

fn create_flag(cluster: &TestCluster, key: &str) {
    cluster.sandbox.write_file("flag.jsonl", format!(r#"{{"partition":"flags","key":"{key}","value":{{"set":1}}}}"#));
    run_command(cluster, "import flag.jsonl");
}

fn launch_program(cluster: &TestCluster, job_id: &str, id: &str, input: u32) {
    cluster.sandbox.write_file("inputs.jsonl", format!(r#"{{"id":"{id}","input":{input}}}"#));
    run_command(cluster, &format!("run block.py --inputs inputs.jsonl --job-id {job_id} --detach {BUDGETS}"));
}

fn wait_for_launches(cluster: &TestCluster, launched_count: u64) {
    meshvm_admin::wait_until("the programs are launched", TIMEOUT, || {
        let status = cluster.run_client(&["job", "status", "job", "--json"]);
        Ok(status.code == Some(0) && status.parse_json()["launched_count"].as_u64() >= Some(launched_count))
    })
    .unwrap();
}

/// Adds `program_count` programs to a job of one, at one per second. Returns once the first of them is launched.
fn start_slow_sweep(cluster: &TestCluster, program_count: usize, options: &str) -> Child {
    let lines = (0..program_count).map(|index| json!({"partition": format!("p/{index}"), "key": "k", "value": 0}));
    cluster.sandbox.write_file("records.jsonl", String::from_iter(lines.map(|line| format!("{line}\n"))));
    run_command(cluster, "import records.jsonl");
    let command = format!("run block.py --partitions p/ --job-id job --rate 1 --detach {BUDGETS} {options}");
    let sweep = cluster.spawn_client(&Vec::from_iter(command.split_whitespace()));
    wait_for_launches(cluster, 2);
    sweep
}

fn cancel_sweep(cluster: &TestCluster, sweep: Child) {
    let list = cluster.run_client(&["operation", "list", "--json"]).parse_json();
    run_command(cluster, &format!("operation cancel {}", list["operations"][0]["operation_id"].as_str().unwrap()));
    // The progress of the operation lags behind its launches, so the error has no count of them.
    wait_for_exit(sweep).assert_error("stopped before its 1000 launches were confirmed, but any of them may have run");
}

async fn connect_client(cluster: &TestCluster) -> Client {
    Client::connect(&[cluster.cluster.nodes()[0].address.clone()], ClientOptions::default()).await.unwrap()
}

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(ClusterOptions { shard_count: Some(1), ..ClusterOptions::new(3) });
    cluster.sandbox.write_file("block.py", BLOCKING_SOURCE);
    cluster
}

#[test]
fn job_results_include_an_earlier_launch_that_finishes_after_a_later_one() {
    let cluster = start_cluster();
    launch_program(&cluster, "unrelated", "unfinished", 1);
    launch_program(&cluster, "job", "earlier", 2);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = connect_client(&cluster).await;
        let mut results = client.open_results("job").await.unwrap();
        let mut read_id = async |duration| {
            let batch = timeout(duration, results.next_batch()).await.ok()?.unwrap();
            Some(batch.map(|batch| batch.programs[0].program_id.clone()))
        };
        run_command(&cluster, "call job --id later --input 0");
        assert_eq!(read_id(TIMEOUT).await.unwrap().as_deref(), Some("later"));
        assert_eq!(read_id(EARLY_END_TIMEOUT).await, None, "the stream ended without the earlier launch");
        create_flag(&cluster, "first");
        assert_eq!(read_id(TIMEOUT).await.unwrap().as_deref(), Some("earlier"));
        assert_eq!(read_id(TIMEOUT).await.unwrap(), None);
        assert_eq!((results.program_count, results.counts.result_count), (1, 2));
    });
}

#[test]
fn run_over_partitions_includes_a_result_that_follows_a_later_call() {
    let cluster = start_cluster();
    create_flag(&cluster, "unused");
    let command = format!("run block.py --partitions flags --job-id job {BUDGETS}");
    let run = cluster.spawn_client(&Vec::from_iter(command.split(' ')));
    wait_for_launches(&cluster, 1);
    run_command(&cluster, "call job --id later --input 0");
    create_flag(&cluster, "first");
    assert_eq!(wait_for_exit(run).assert_success().parse_json()["id"], "flags");
}

#[test]
fn sweep_neither_writes_nor_awaits_the_results_of_a_later_run_with_its_prefix() {
    let cluster = start_cluster();
    create_flag(&cluster, "unused");
    let command = format!("run block.py --partitions flags --job-id job {BUDGETS}");
    let run = cluster.spawn_client(&Vec::from_iter(command.split(' ')));
    wait_for_launches(&cluster, 1);
    launch_program(&cluster, "job", "flags/unfinished", 1);
    launch_program(&cluster, "job", "flags/finished", 0);
    run_command(&cluster, "call job --id flags/finished --input 0");
    create_flag(&cluster, "first");
    let results = wait_for_exit(run).assert_success().parse_json_lines();
    assert_eq!(Vec::from_iter(results.iter().map(|result| &result["id"])), ["flags"]);
}

#[test]
fn combined_value_has_all_of_a_later_run_or_is_an_error() {
    for is_interrupted in [false, true] {
        let (cluster, runtime) = (start_cluster(), tokio::runtime::Runtime::new().unwrap());
        run_command(&cluster, &format!("run block.py --input 2 --job-id job --combine --detach {BUDGETS}"));
        let mut results = runtime.block_on(async { connect_client(&cluster).await.open_results("job").await }).unwrap();
        let mut sweep = Some(start_slow_sweep(&cluster, if is_interrupted { 1000 } else { 5 }, "--combine"));
        sweep.take_if(|_| is_interrupted).into_iter().for_each(|sweep| cancel_sweep(&cluster, sweep));
        create_flag(&cluster, "first");
        let output = runtime.block_on(async {
            let mut lines = Vec::new();
            while let Some(batch) = results.next_batch().await? {
                lines.extend(batch.json_lines);
            }
            meshvm_client::Result::<_>::Ok(String::from_utf8(lines).unwrap())
        });
        if let Some(sweep) = sweep {
            assert_eq!(output.unwrap(), "{\"combined\":6,\"program_count\":6}\n");
            wait_for_exit(sweep).assert_success();
        } else {
            assert!(output.unwrap_err().to_string().contains("launching was interrupted"));
        }
    }
}

#[test]
fn inputs_from_a_job_have_all_of_a_later_run_or_are_refused() {
    for is_interrupted in [false, true] {
        let (cluster, runtime) = (start_cluster(), tokio::runtime::Runtime::new().unwrap());
        launch_program(&cluster, "job", "earlier", 2);
        let client = runtime.block_on(connect_client(&cluster));
        let mut reading = std::pin::pin!(client.read_result_inputs("job", false));
        assert!(runtime.block_on(async { timeout(EARLY_END_TIMEOUT, &mut reading).await }).is_err());
        let mut sweep = Some(start_slow_sweep(&cluster, if is_interrupted { 1000 } else { 5 }, ""));
        sweep.take_if(|_| is_interrupted).into_iter().for_each(|sweep| cancel_sweep(&cluster, sweep));
        create_flag(&cluster, "first");
        let program_count = runtime.block_on(reading).map(|inputs| inputs.count_programs());
        if let Some(sweep) = sweep {
            assert_eq!(program_count.unwrap(), Some(6));
            wait_for_exit(sweep).assert_success();
        } else {
            assert!(program_count.unwrap_err().to_string().contains("launching was interrupted"));
        }
    }
}
