//! Commands beside a reshard, clients that outlive one, and backups after one.

use meshvm_admin::{ClusterOptions, wait_until};
use meshvm_client::Client;
use meshvm_protocol::{ShardId, ShardRequest};

use crate::support::{TIMEOUT, TestCluster, send_request};

const PARTITION_COUNT: usize = 20;
const COUNTER_SOURCE: &str = "from meshvm import add, hop

def main(request):
    hop(request['partition'])
    add('counter', 'value', 1)
";

fn import_counters(test: &TestCluster) {
    let create_line =
        |index| format!("{{\"partition\":\"p/{index}\",\"key\":\"counter\",\"value\":{{\"value\":0}}}}\n");
    test.sandbox.write_file("counters.jsonl", String::from_iter((0..PARTITION_COUNT).map(create_line)));
    test.run_client(&["import", "counters.jsonl"]).assert_success();
}

/// The cluster has 2 shards and the finished job `count`.
fn start_cluster_with_job() -> TestCluster {
    let test = TestCluster::start(ClusterOptions { shard_count: Some(2), ..ClusterOptions::new(3) });
    import_counters(&test);
    test.sandbox.write_file("count.py", COUNTER_SOURCE);
    test.run_client(&["run", "count.py", "--partitions=p/", "--job-id=count"]).assert_success();
    test
}

fn reshard_cluster(test: &TestCluster, shard_count: u32) {
    test.run_client(&["cluster", "reshard", &format!("--shards={shard_count}")]).assert_success();
}

#[test]
fn consecutive_reads_of_changes_do_not_prevent_the_switch() {
    let test = &start_cluster_with_job();
    let read_changes = || test.run_client(&["job", "changes", "count"]).assert_success().parse_json_lines();
    read_changes();
    test.run_client(&["cluster", "reshard", "--shards=3", "--no-wait"]).assert_success();
    wait_until("the cluster has 3 shards", TIMEOUT, || {
        assert_eq!(read_changes().len(), PARTITION_COUNT);
        Ok(test.cluster.get_health().data_shard_count == 3)
    })
    .unwrap();
}

#[test]
fn client_with_the_previous_layout_starts_a_sweep() {
    let test = &start_cluster_with_job();
    assert_eq!(send_request(test, 0, "GET /v1/jobs", "").0, 200);
    reshard_cluster(test, 3);
    let body = serde_json::json!({"job_id": "second", "source": COUNTER_SOURCE, "partitions": "p/"});
    let (status, response) = send_request(test, 0, "POST /v1/jobs", &body.to_string());
    assert!((200..300).contains(&status), "{status}: {response}");
    let results = test.run_client(&["job", "results", "second"]).assert_success().parse_json_lines();
    assert_eq!(results.len(), PARTITION_COUNT);
}

#[test]
fn client_does_not_use_its_layout_in_a_cluster_that_was_founded_again() {
    let (test, runtime) = (&start_cluster_with_job(), tokio::runtime::Runtime::new().unwrap());
    reshard_cluster(test, 3);
    let addresses = [test.cluster.nodes()[0].address.clone()];
    let client = runtime.block_on(Client::connect(&addresses, Default::default())).unwrap();
    test.cluster.kill().unwrap();
    for node in test.cluster.nodes() {
        node.wipe().unwrap();
        test.cluster.start_node(node.id).unwrap();
    }
    test.run_client(&["cluster", "init"]).assert_success();
    reshard_cluster(test, 7);
    import_counters(test);
    for index in 0..PARTITION_COUNT {
        let outcome = runtime.block_on(client.get_record(&format!("p/{index}"), "counter"));
        assert!(outcome.as_ref().is_err_and(|error| error.to_string().contains("was replaced")), "{outcome:?}");
    }
}

#[test]
fn restored_traces_name_no_shards_after_a_reshard() {
    let test = &start_cluster_with_job();
    reshard_cluster(test, 3);
    test.run_client(&["backup", "backup"]).assert_success();
    // As many as the current and the retired shards of the backup.
    let destination = &TestCluster::start(ClusterOptions { shard_count: Some(5), ..ClusterOptions::new(3) });
    destination.run_client(&["restore", test.sandbox.get_path("backup").to_str().unwrap()]).assert_success();
    let trace = destination.run_client(&["program", "trace", "count", "p/0", "--json"]).assert_success().parse_json();
    let stops = trace["stops"].as_array().unwrap();
    assert!(stops.len() == 2 && stops.iter().all(|stop| stop["shard"].is_null()), "{trace}");
}

#[test]
fn backup_is_incremental_after_a_cancelled_reshard_has_left_shard_ids_unused() {
    let (test, runtime) = (&start_cluster_with_job(), tokio::runtime::Runtime::new().unwrap());
    let addresses = [test.cluster.nodes()[0].address.clone()];
    let client = runtime.block_on(Client::connect(&addresses, Default::default())).unwrap();
    let send_request = |request| runtime.block_on(client.send_request(ShardId::METADATA, request)).unwrap();
    send_request(ShardRequest::HoldLayout(1));
    let operation_id = runtime.block_on(client.start_reshard(3)).unwrap().operation_id;
    wait_until("the plan has its shards", TIMEOUT, || {
        send_request(ShardRequest::HoldLayout(1));
        Ok(runtime.block_on(client.fetch_map())?.resharding.plan.is_some())
    })
    .unwrap();
    test.run_client(&["operation", "cancel", &operation_id]).assert_success();
    send_request(ShardRequest::ReleaseLayout(1));
    reshard_cluster(test, 3);
    test.run_client(&["run", "count.py", "--partitions=p/", "--job-id=second"]).assert_success();

    std::fs::create_dir(test.sandbox.get_path("lake")).unwrap();
    let url = format!("file://{}/", test.sandbox.get_path("lake").display());
    test.run_client(&["location", "add", "lake", &url]).assert_success();
    let count_job_files = || {
        test.run_client(&["backup", &url]).assert_success();
        let directories = std::fs::read_dir(test.sandbox.get_path("lake/files")).unwrap();
        let files = directories.flat_map(|directory| std::fs::read_dir(directory.unwrap().path()).unwrap());
        files.filter(|file| file.as_ref().unwrap().path().extension().is_some_and(|name| name == "jobs")).count()
    };
    assert_eq!(count_job_files(), count_job_files());
}
