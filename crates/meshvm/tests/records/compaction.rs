//! `cluster compact`.

use meshvm_admin::{ClusterOptions, wait_until};
use rand::distr::{Alphanumeric, SampleString};
use rand::{SeedableRng, rngs::StdRng};
use serde_json::json;

use crate::support::{TIMEOUT, TestCluster, wait_for_exit};

const PARTITION_COUNT: usize = 200;
const RECORDS_PER_PARTITION: usize = 100;
const COUNT_PROGRAM: &str = "
from meshvm import add, hop, scan

def main(request):
    hop(request)
    add('visits', 'count', 1)
    return len(list(scan('k')))
";
const DELETE_PROGRAM: &str = "
from meshvm import delete, hop, scan

def main(request):
    hop(request)
    for key, _ in list(scan('k'))[5:]:
        delete(key)
";

fn start_loaded_cluster() -> TestCluster {
    let test = TestCluster::start(ClusterOptions::new(3));
    let mut random = StdRng::seed_from_u64(1);
    let records = (0..PARTITION_COUNT * RECORDS_PER_PARTITION).map(|index| {
        let partition = format!("p{}", index / RECORDS_PER_PARTITION);
        format!("{}\n", json!({"partition": partition, "key": format!("k{index}"), "value": Alphanumeric.sample_string(&mut random, 1000)}))
    });
    test.sandbox.write_file("records.jsonl", records.collect::<String>());
    let inputs = (0..PARTITION_COUNT).map(|index| format!("{}\n", json!({"id": index, "input": format!("p{index}")})));
    test.sandbox.write_file("inputs.jsonl", inputs.collect::<String>());
    test.sandbox.write_file("count.py", COUNT_PROGRAM);
    test.sandbox.write_file("delete.py", DELETE_PROGRAM);
    test.run_client(&["import", "records.jsonl"]).assert_success();
    test.run_client(&["cluster", "compact", "--concurrency=3"]).assert_success();
    test
}

fn assert_record_counts(test: &TestCluster, expected_count: usize) {
    let results = test.run_client(&["run", "count.py", "--inputs=inputs.jsonl"]).assert_success().parse_json_lines();
    assert_eq!(Vec::from_iter(results.iter().map(|result| &result["value"])), [expected_count; PARTITION_COUNT]);
}

#[test]
fn compaction_returns_the_space_of_deleted_records_while_jobs_run() {
    let test = start_loaded_cluster();
    let loaded_bytes = test.cluster.get_health().nodes[0].gauges["store_file_bytes"];
    test.run_client(&["run", "delete.py", "--inputs=inputs.jsonl", "--job-id=deletion"]).assert_success();
    // The job's history has the deleted values.
    test.run_client(&["job", "delete", "deletion"]).assert_success();
    test.run_client(&["cluster", "wait"]).assert_success();
    let compaction = test.spawn_client(&["cluster", "compact", "--json"]);
    assert_record_counts(&test, 5);
    let report = wait_for_exit(compaction).assert_success().parse_json();
    for (index, node) in test.cluster.nodes().iter().enumerate() {
        let (store, bytes_max) = (node.data_directory.join("store"), loaded_bytes / 8);
        // A replaced file is removed once the core's thread has released it.
        let is_shrunk = || {
            let record_files = store.join("records").read_dir()?.flatten().flat_map(|file| file.metadata());
            Ok(record_files.chain([store.join("data.mdb").metadata()?]).map(|file| file.len()).sum::<u64>() < bytes_max)
        };
        wait_until("the replaced files are removed", TIMEOUT, is_shrunk).unwrap();
        assert!(report["nodes"][index]["new_bytes"].as_u64().unwrap() < bytes_max, "{loaded_bytes}, {report}");
    }
    assert_record_counts(&test, 5);
    test.run_client(&["cluster", "compact", "9"]).assert_error("the cluster has no node 9");
    test.cluster.nodes()[2].kill().unwrap();
    let failure = test.run_client(&["cluster", "compact", "2", "3"]);
    assert!(
        failure.stdout.contains("node 2: compacted from") && failure.stdout.contains("node 3: failed"),
        "{failure:?}"
    );

    test.cluster.stop().unwrap();
    test.cluster.start(TIMEOUT).unwrap();
    let records = test.run_client(&["export"]).assert_success().parse_json_lines();
    assert_eq!(records.len(), 6 * PARTITION_COUNT);
    assert_eq!(records.iter().filter(|record| record["value"] == json!({"count": 2})).count(), PARTITION_COUNT);
}
