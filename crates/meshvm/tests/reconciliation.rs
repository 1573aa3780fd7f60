//! The reconciliation job passes `workload/check_run.py` through a kill, a pause and a restart of the whole cluster.

mod support;

use std::time::Duration;

use meshvm_admin::{ClusterOptions, LocalNode, wait_until};
use meshvm_protocol::{NodeId, ShardId};
use meshvm_workload::{DatasetOptions, generate_dataset, get_workload_directory, run_python_script, verify_run};

use self::support::{Finished, TIMEOUT, TestCluster, wait_for_exit};

const PROGRAM_COUNT: usize = 3000;
/// Makes the job last at least 10 s on any machine, so that the faults fit into it.
const LAUNCH_RATE: &str = "300";
const PAUSE_DURATION: Duration = Duration::from_secs(2);

fn count_results(test: &TestCluster) -> usize {
    let results = std::fs::read(test.sandbox.get_path("results.jsonl")).unwrap_or_default();
    results.iter().filter(|&&byte| byte == b'\n').count()
}

/// Waits until the job has made progress since the previous fault.
fn wait_for_more_results(test: &TestCluster) {
    let expected_count = count_results(test) + PROGRAM_COUNT / 30;
    wait_until("more results have arrived", TIMEOUT, || Ok(count_results(test) >= expected_count)).unwrap();
}

#[track_caller]
fn assert_job_is_unfinished(test: &TestCluster) {
    assert!(count_results(test) < PROGRAM_COUNT, "the job finished before the fault");
}

/// Returns the leader, other than `excluded_node`, of the data shard with the most stops.
fn find_busy_leader(test: &TestCluster, excluded_node: Option<NodeId>) -> &LocalNode {
    let mut shards = test.cluster.get_health().shards;
    shards.retain(|shard| shard.id != ShardId::METADATA && shard.leader.is_some() && shard.leader != excluded_node);
    let shard = shards.iter().max_by_key(|shard| shard.stop_count).expect("another node leads a shard");
    assert!(shard.stop_count > 0);
    test.cluster.get_node(shard.leader.unwrap())
}

#[test]
fn job_is_exact_after_a_kill_a_pause_and_a_restart_of_all_nodes() {
    // Frequent checkpoints make the restarts use both the store and the log.
    let node_arguments = vec!["--checkpoint-log-size=8MiB".to_owned()];
    let test = &TestCluster::start(ClusterOptions { node_arguments, ..ClusterOptions::new(4) });
    let dataset = generate_dataset(&DatasetOptions::new(11, PROGRAM_COUNT), test.sandbox.scope.directory()).unwrap();
    let program_path = get_workload_directory().join("reconcile.py");
    test.run_client(&["import", "records.jsonl"]).assert_success();
    let program = program_path.to_str().unwrap();
    let run = test.spawn_client(&[
        "run",
        program,
        "--inputs",
        "inputs.jsonl",
        "--output",
        "results.jsonl",
        "--rate",
        LAUNCH_RATE,
    ]);

    wait_for_more_results(test);
    let killed_leader = find_busy_leader(test, None);
    killed_leader.kill().unwrap();
    assert_job_is_unfinished(test);
    wait_for_more_results(test);
    test.cluster.start(TIMEOUT).unwrap();

    let paused_leader = find_busy_leader(test, Some(killed_leader.id));
    paused_leader.pause().unwrap();
    std::thread::sleep(PAUSE_DURATION);
    paused_leader.resume().unwrap();
    assert_job_is_unfinished(test);
    wait_for_more_results(test);

    test.cluster.check_processes().unwrap();
    test.cluster.kill().unwrap();
    assert_job_is_unfinished(test);
    assert_eq!(test.cluster.start(TIMEOUT).unwrap().len(), 4);

    wait_for_exit(run).assert_success();
    test.run_client(&["export", "--output", "final_records.jsonl"]).assert_success();
    test.cluster.check_processes().unwrap();
    let [results_path, export_path] = ["results.jsonl", "final_records.jsonl"].map(|name| test.sandbox.get_path(name));
    let check = run_python_script("check_run.py", &program_path, &dataset, &results_path, &export_path).unwrap();
    assert_eq!(Finished::from(check).assert_success().stdout.trim(), "0 violations");
    let verdict = verify_run(&dataset, &results_path, &export_path).unwrap();
    assert!(verdict.is_correct(), "{verdict}");
}
