//! `cluster reshard`, and the reshard that follows a join.

use meshvm_admin::ClusterOptions;
use meshvm_protocol::NodeId;

use crate::support::{TIMEOUT, TestCluster};
use crate::{Load, find_free_address, import_dataset};

const AUTOMATIC_DELAY: &str = "--auto-reshard-delay=1";

fn start_cluster(shard_count: u32) -> TestCluster {
    TestCluster::start(ClusterOptions { shard_count: Some(shard_count), ..ClusterOptions::new(3) })
}

fn export_records(test: &TestCluster) -> Vec<String> {
    let mut lines = Vec::from_iter(test.run_client(&["export"]).assert_success().stdout.lines().map(str::to_owned));
    lines.sort();
    lines
}

#[test]
fn job_is_exact_across_two_reshards_and_a_power_cut_and_can_be_undone() {
    let test = &start_cluster(3);
    let dataset = import_dataset(test);
    let initial_records = export_records(test);
    let load = Load::start_job(test, dataset);
    for count in ["7", "2"] {
        let finished = test.run_client(&["cluster", "reshard", "--shards", count]).assert_success();
        assert_eq!(finished.stdout, format!("the cluster has {count} data shards\n"));
        load.wait_for_more_results();
    }
    test.cluster.kill().unwrap();
    test.cluster.start(TIMEOUT).unwrap();
    load.finish(&test.cluster.format_address_option());
    assert_eq!(test.cluster.get_health().data_shard_count, 2);

    test.run_client(&["backup", "backup"]).assert_success();
    let destination = &start_cluster(4);
    destination.run_client(&["restore", test.sandbox.get_path("backup").to_str().unwrap()]).assert_success();
    assert!(export_records(destination) == export_records(test));
    test.run_client(&["job", "undo", "load"]).assert_success();
    assert!(export_records(test) == initial_records);
}

#[test]
fn invalid_or_cancelled_reshard_changes_nothing() {
    let test = &start_cluster(3);
    import_dataset(test);
    let initial_records = export_records(test);
    for count in ["0", "769"] {
        test.run_client(&["cluster", "reshard", "--shards", count]).assert_error("768");
    }
    // The new shards need three nodes, so the operation waits.
    test.cluster.get_node(NodeId(3)).kill().unwrap();
    let status =
        test.run_client(&["cluster", "reshard", "--shards=5", "--no-wait", "--json"]).assert_success().parse_json();
    test.run_client(&["operation", "cancel", status["operation_id"].as_str().unwrap()]).assert_success();
    test.cluster.start(TIMEOUT).unwrap();
    let health = test.wait_for_health("the cluster is healthy", |health| health.is_healthy && !health.is_resharding);
    assert!(health.data_shard_count == 3 && export_records(test) == initial_records);
}

#[test]
fn join_raises_the_shard_count() {
    let node_arguments = vec![AUTOMATIC_DELAY.to_owned()];
    let test = &TestCluster::start(ClusterOptions { node_arguments, shard_count: Some(3), ..ClusterOptions::new(3) });
    let (load, seeds) = (Load::start(test), test.cluster.format_address_option());
    let address = find_free_address(test);
    let mut node = test.spawn_client(&[
        "--log=error",
        "node",
        "start",
        AUTOMATIC_DELAY,
        "--data-dir=new",
        "--join",
        &seeds,
        "--advertise",
        &address,
    ]);
    test.wait_for_health("there are 4 shards per node", |health| {
        health.data_shard_count == 16 && !health.is_resharding
    });
    load.finish(&seeds);
    node.kill().unwrap();
    node.wait().unwrap();
}
