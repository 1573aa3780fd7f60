//! `meshvm cluster recover`, `accept-disks` and `wait` with real processes.

mod abandoned_retries;
mod old_disks;
mod replacements;
mod restarts;
mod rollbacks;
#[path = "../support/mod.rs"]
mod support;

use std::collections::BTreeMap;

use meshvm_admin::{ClusterOptions, LocalNode, ShardHealth, wait_until};
use meshvm_protocol::NodeId;

use self::support::{Finished, TIMEOUT, TestCluster, wait_for_exit};

const PROGRAM_COUNT: usize = 100;
const STOP_COUNT: usize = 20;
const WRITE_COUNT: usize = PROGRAM_COUNT * STOP_COUNT;
const RECOVER: [&str; 3] = ["cluster", "recover", "--accept-data-loss"];

fn start_cluster(node_count: usize) -> TestCluster {
    start_with_options(ClusterOptions { shard_count: Some(5), ..ClusterOptions::new(node_count) })
}

fn start_with_options(options: ClusterOptions) -> TestCluster {
    let test = TestCluster::start(options);
    let program = format!(
        "from meshvm import add, hop\n\
         def main(name):\n    for index in range({STOP_COUNT}):\n        hop(str(index))\n        add(name, \"count\", 1)\n"
    );
    test.sandbox.write_file("count.py", program);
    test
}

fn write_inputs(test: &TestCluster, job_id: &str) {
    let inputs = (0..PROGRAM_COUNT).map(|index| format!(r#"{{"id": "{index}", "input": "{job_id}/{index}"}}"#));
    test.sandbox.write_file("inputs.jsonl", inputs.collect::<Vec<_>>().join("\n"));
}

/// Each program increments one record of its own in every partition.
fn run_job(test: &TestCluster, job_id: &str) -> Finished {
    write_inputs(test, job_id);
    test.run_client(&["run", "count.py", "--inputs=inputs.jsonl", "--job-id", job_id])
}

/// Returns the number of records of each job, after checking that none was incremented twice.
fn count_records(test: &TestCluster) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    for record in test.run_client(&["export"]).assert_success().parse_json_lines() {
        assert_eq!(record["value"]["count"], 1, "{record}");
        let (job_id, _) = record["key"].as_str().unwrap().split_once('/').unwrap();
        *counts.entry(job_id.to_owned()).or_default() += 1;
    }
    counts
}

fn sum_counter(test: &TestCluster, name: &str) -> u64 {
    test.cluster.get_health().nodes.iter().filter_map(|node| node.counters.get(name)).sum()
}

fn has_problem(shard: &ShardHealth, text: &str) -> bool {
    shard.problems.iter().any(|problem| problem.contains(text))
}

fn start_nodes(test: &TestCluster) {
    for node in test.cluster.nodes() {
        test.cluster.start_node(node.id).unwrap();
    }
}

/// Waits until `shard_count` shards name the command, and all others are healthy or wait for those.
fn wait_for_lost_shards(test: &TestCluster, shard_count: usize) {
    let result = wait_until("the lost shards are known", TIMEOUT, || {
        let shards = test.cluster.get_health().shards;
        let count_reports =
            |problems: &[String]| problems.iter().filter(|text| text.contains("cluster recover")).count();
        let lost_count = shards.iter().filter(|shard| count_reports(&shard.problems) >= 2).count();
        Ok(lost_count == shard_count
            && shards.iter().filter(|shard| shard.is_healthy() || has_problem(shard, "it waits for shard")).count()
                + lost_count
                == shards.len())
    });
    result.unwrap_or_else(|error| panic!("{error}: {}", test.cluster.get_health()));
}

/// Checks that abandoned and later jobs behave in a restored backup as in `source`.
fn check_restored_jobs(source: &TestCluster) {
    source.run_client(&["backup", "backup"]).assert_success();
    let destination = &start_cluster(3);
    destination.run_client(&["restore", source.sandbox.get_path("backup").to_str().unwrap()]).assert_success();
    for job_id in ["before", "lost", "after"] {
        let [expected, actual] = [source, destination].map(|test| {
            (test.run_client(&["job", "status", job_id]).assert_success().stdout, run_job(test, job_id).code)
        });
        assert_eq!(actual, expected);
    }
    assert_eq!(count_records(destination), count_records(source));
    run_job(destination, "new").assert_success();
}

#[test]
fn shard_restarts_from_a_lagging_replica_and_runs_nothing_twice() {
    let test = &start_cluster(5);
    let get_node = |id| test.cluster.get_node(NodeId(id));
    run_job(test, "before").assert_success();
    test.run_client(&RECOVER).assert_error("nothing was changed");
    // Shard 1 is on nodes 2, 3 and 4, so it loses all of the second job.
    get_node(4).kill().unwrap();
    run_job(test, "lost").assert_success();
    get_node(2).kill().unwrap();
    let lost_directory = test.sandbox.get_path("lost-directory");
    std::fs::rename(&get_node(2).data_directory, &lost_directory).unwrap();
    get_node(3).wipe().unwrap();
    start_nodes(test);
    wait_for_lost_shards(test, 3);

    test.run_client(&["cluster", "recover"]).assert_error("shard 1 restarts from node 4");
    let report = test.run_client(&[&RECOVER[..], &["--forget-jobs", "--json"]].concat()).assert_success().parse_json();
    let job = report["jobs"].as_array().unwrap().iter().find(|job| job["id"] == "lost").unwrap();
    let [finished_count, unknown_count] = ["finished_count", "unknown_count"].map(|name| job[name].as_u64().unwrap());
    assert!(unknown_count > 0 && finished_count + unknown_count == PROGRAM_COUNT as u64, "{report}");
    test.cluster.wait_until_healthy(TIMEOUT).unwrap();

    let counts = count_records(test);
    assert!((1..PROGRAM_COUNT * STOP_COUNT).contains(&counts["lost"]), "{counts:?}");
    run_job(test, "lost").assert_error("has abandoned the job");
    let results = test.run_client(&["job", "results", "lost"]);
    assert_eq!((results.code, results.parse_json_lines().len() as u64), (Some(1), finished_count));
    let retry = test.run_client(&["run", "count.py", "--inputs=inputs.jsonl", "--retry-failed=lost"]);
    assert!(retry.code == Some(1) && retry.stderr.contains(&format!("not retrying {unknown_count} ")), "{retry:?}");
    assert_eq!(count_records(test), counts);

    run_job(test, "after").assert_success();
    check_restored_jobs(test);
    test.run_client(&["job", "delete", "lost", "--yes"]).assert_success();
    // The lost directory has a longer log than the survivor had, but must not bring its writes back.
    test.cluster.kill().unwrap();
    get_node(2).wipe().unwrap();
    std::fs::rename(&lost_directory, &get_node(2).data_directory).unwrap();
    test.cluster.start(TIMEOUT).unwrap();
    let expected = counts.into_iter().chain([("after".to_owned(), PROGRAM_COUNT * STOP_COUNT)]).collect();
    get_node(3).kill().unwrap();
    assert_eq!(count_records(test), expected);
}

#[test]
fn lost_nodes_can_join_while_the_metadata_shard_is_stalled() {
    let test = &start_cluster(3);
    run_job(test, "before").assert_success();
    let [lost_nodes @ .., survivor] = test.cluster.nodes() else { unreachable!() };
    lost_nodes.iter().for_each(|node| node.wipe().unwrap());
    let start_node = |node: &LocalNode| {
        let directory = format!("new-{}", node.id);
        let start = ["--log=error", "node", "start", "--data-dir", &directory];
        test.spawn_client(&[&start[..], &["--join", &survivor.address, "--advertise", &node.address]].concat())
    };
    let _nodes: Vec<_> = lost_nodes.iter().map(start_node).collect();
    wait_for_lost_shards(test, 6);
    test.run_client(&[&RECOVER[..], &["--forget-jobs"]].concat()).assert_success();
    run_job(test, "after").assert_success();
    assert_eq!(count_records(test)["after"], PROGRAM_COUNT * STOP_COUNT);
}

/// The founding map of the empty seed gives the address to node 4, which was removed.
#[test]
fn joined_node_keeps_its_id_although_its_seed_has_lost_its_disk_too() {
    let test = &start_cluster(4);
    let [seed, intact_nodes @ .., removed_node] = test.cluster.nodes() else { unreachable!() };
    let start_node = |directory| {
        let start = ["--log=error", "node", "start", "--data-dir", directory];
        test.spawn_client(&[&start[..], &["--join", &seed.address, "--advertise", &removed_node.address]].concat())
    };
    let query_id = |address| test.cluster.monitor().get_node_status(address, TIMEOUT).ok().map(|status| status.node);
    let wait_for_id = |address| {
        wait_until("the node answers", TIMEOUT, || Ok(query_id(address).is_some())).unwrap();
        query_id(address).unwrap()
    };
    test.run_client(&["node", "remove", "4"]).assert_success();
    removed_node.wipe().unwrap();
    let mut process = start_node("first");
    assert_eq!(wait_for_id(&removed_node.address), NodeId(5));
    test.wait_for_health("node 5 has caught up", |health| {
        health.is_healthy && health.nodes.iter().all(|node| node.replica_count > 0)
    });
    drop((process.kill(), process.wait()));
    test.cluster.kill().unwrap();
    seed.wipe().unwrap();
    test.cluster.start_node(seed.id).unwrap();
    wait_for_id(&seed.address);
    let mut process = start_node("second");
    // This exceeds the time after which a replacement starts without the metadata shard.
    std::thread::sleep(std::time::Duration::from_secs(7));
    test.cluster.start_node(intact_nodes[0].id).unwrap();
    assert_eq!(wait_for_id(&removed_node.address), NodeId(5));
    drop((process.kill(), process.wait()));
}

#[test]
fn wait_returns_only_once_a_resumed_node_has_every_entry() {
    let test = &start_cluster(3);
    let node = test.cluster.get_node(NodeId(3));
    node.pause().unwrap();
    (0..4).for_each(|index| drop(run_job(test, &format!("job-{index}")).assert_success()));
    let list_indexes = |node: &LocalNode| {
        let status = test.cluster.monitor().get_node_status(&node.address, TIMEOUT).unwrap();
        status.replicas.iter().map(|replica| replica.applied_index).collect::<Vec<_>>()
    };
    let expected_indexes = list_indexes(test.cluster.get_node(NodeId(1)));
    let wait = test.spawn_client(&["cluster", "wait"]);
    node.resume().unwrap();
    wait_for_exit(wait).assert_success();
    let indexes = list_indexes(node);
    assert!(
        indexes.iter().zip(&expected_indexes).all(|(index, expected)| index >= expected),
        "{indexes:?} < {expected_indexes:?}"
    );
}

#[test]
fn lost_job_ids_need_a_second_confirmation() {
    let test = &start_cluster(4);
    run_job(test, "before").assert_success();
    (1..=3).for_each(|id| test.cluster.get_node(NodeId(id)).wipe().unwrap());
    start_nodes(test);
    wait_for_lost_shards(test, 6);
    test.run_client(&RECOVER).assert_error("--forget-jobs");
    assert!(!test.cluster.get_health().is_available);
    wait_for_lost_shards(test, 6);
    let report = test.run_client(&[&RECOVER[..], &["--forget-jobs"]].concat()).assert_success();
    assert!(report.stdout.contains("The ids of jobs may be lost"), "{report:?}");
    run_job(test, "after").assert_success();
    assert_eq!(count_records(test)["after"], PROGRAM_COUNT * STOP_COUNT);
}
