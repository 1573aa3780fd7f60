//! Results of a job to which another client adds programs meanwhile.

use std::time::Duration;

use meshvm_admin::ClusterOptions;
use meshvm_client::{Client, ClientOptions};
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
        let address = cluster.cluster.nodes()[0].address.clone();
        let client = Client::connect(&[address], ClientOptions::default()).await.unwrap();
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
    meshvm_admin::wait_until("the program is launched", TIMEOUT, || {
        let status = cluster.run_client(&["job", "status", "job", "--json"]);
        Ok(status.code == Some(0) && status.parse_json()["launched_count"] == 1)
    })
    .unwrap();
    run_command(&cluster, "call job --id later --input 0");
    create_flag(&cluster, "first");
    assert_eq!(wait_for_exit(run).assert_success().parse_json()["id"], "flags");
}
