//! Empty data directories start nothing until `meshvm cluster init`.

mod support;

use meshvm_admin::{ClusterOptions, LocalCluster, wait_until};
use meshvm_protocol::{ClusterResponse, FoundingId, NodeId, Request, Response};

use self::support::{TIMEOUT, TestCluster, wait_for_exit};

const RECORD: &str = r#"{"partition": "p", "key": "k", "value": 1}"#;

fn restart_empty(cluster: &LocalCluster, nodes: impl IntoIterator<Item = u32> + Clone) {
    nodes.clone().into_iter().for_each(|node| cluster.get_node(NodeId(node)).wipe().unwrap());
    nodes.into_iter().for_each(|node| assert!(cluster.start_node(NodeId(node)).unwrap()));
}

/// Waits until all three replicas of `shard_count` shards have heard from their peers, and refuse to start.
fn wait_for_empty_shards(cluster: &LocalCluster, shard_count: usize) {
    wait_until("the shards report that they have no data", TIMEOUT, || {
        let count_reports = |problems: &[String]| problems.iter().filter(|text| text.contains("cluster init")).count();
        Ok(cluster.get_health().shards.iter().filter(|shard| count_reports(&shard.problems) == 3).count()
            == shard_count)
    })
    .unwrap();
}

fn request_initialization(cluster: &LocalCluster, node: NodeId, request: Request) -> meshvm_protocol::Initialization {
    let mut responses = cluster.monitor().call_nodes(cluster.map(), [(node, request)], TIMEOUT);
    match responses.remove(&node).unwrap().unwrap() {
        Response::Cluster(ClusterResponse::Initialization(state)) => state,
        response => panic!("{response:?}"),
    }
}

#[test]
fn init_is_refused_while_any_node_has_data() {
    let test = TestCluster::start(ClusterOptions { shard_count: Some(4), ..ClusterOptions::new(5) });
    test.run_client(&["cluster", "init"]).assert_error("already initialized");
    let records: Vec<_> = (0..50).map(|index| RECORD.replace("\"p\"", &format!("\"p{index}\""))).collect();
    test.sandbox.write_file("records.jsonl", records.join("\n"));
    test.run_client(&["import", "records.jsonl"]).assert_success();
    restart_empty(&test.cluster, 2..=4);
    wait_for_empty_shards(&test.cluster, 1);
    test.run_client(&["cluster", "init"]).assert_error("already initialized");
    wait_for_empty_shards(&test.cluster, 1);
}

#[test]
fn init_is_refused_while_any_node_has_moved_its_data_aside() {
    let test = TestCluster::start(ClusterOptions { shard_count: Some(1), ..ClusterOptions::new(3) });
    test.sandbox.write_file("records.jsonl", RECORD);
    test.run_client(&["import", "records.jsonl"]).assert_success();
    test.cluster.kill().unwrap();
    let directory = &test.cluster.get_node(NodeId(1)).data_directory;
    std::fs::remove_dir_all(directory.join("store")).unwrap();
    restart_empty(&test.cluster, 2..=3);
    test.cluster.start_node(NodeId(1)).unwrap();
    wait_for_empty_shards(&test.cluster, 2);
    test.run_client(&["cluster", "init"]).assert_error("node 1 has data of an earlier start");
    wait_for_empty_shards(&test.cluster, 2);
    std::fs::remove_dir_all(directory.join("damaged-1")).unwrap();
    test.run_client(&["cluster", "init"]).assert_success();
}

#[test]
fn init_waits_for_every_node_and_completes_an_interrupted_init() {
    let test = TestCluster::start(ClusterOptions::new(4));
    let cluster = &test.cluster;
    let old_boot_id = request_initialization(cluster, NodeId(2), Request::GetInitialization).boot_id;
    restart_empty(cluster, 1..=4);
    wait_for_empty_shards(cluster, 17);

    // Only node 1 acts on its request: that of node 2 was meant for an earlier process.
    let boot_id = request_initialization(cluster, NodeId(1), Request::GetInitialization).boot_id;
    request_initialization(cluster, NodeId(2), Request::Initialize { boot_id: old_boot_id, founding: FoundingId(1) });
    request_initialization(cluster, NodeId(1), Request::Initialize { boot_id, founding: FoundingId(1) });
    let is_complete = |node| request_initialization(cluster, NodeId(node), Request::GetInitialization).is_complete;
    wait_until("node 1 is initialized", TIMEOUT, || Ok(is_complete(1))).unwrap();

    cluster.get_node(NodeId(4)).kill().unwrap();
    test.run_client(&["cluster", "init", "--timeout=1"]).assert_error("not initialized");
    assert!(!is_complete(2) && !is_complete(3));
    let init = test.spawn_client(&["cluster", "init"]);
    cluster.start_node(NodeId(4)).unwrap();
    assert!(wait_for_exit(init).assert_success().stdout.contains("The cluster is healthy"));
    test.sandbox.write_file("records.jsonl", RECORD);
    test.run_client(&["import", "records.jsonl"]).assert_success();
}

/// The third node has lost what it was told, as after a power cut before its first sync.
#[test]
fn init_completes_an_init_that_a_power_cut_has_interrupted() {
    let test = TestCluster::start_without_activation(ClusterOptions::new(3));
    let cut_power = || {
        test.cluster.kill().unwrap();
        test.cluster.get_node(NodeId(3)).wipe().unwrap();
        (1..=3).for_each(|node| assert!(test.cluster.start_node(NodeId(node)).unwrap()));
        let is_stalled = || Ok(test.cluster.get_health().to_string().contains("accept-disks`, which keeps"));
        wait_until("the shards wait for the operator", TIMEOUT, is_stalled).unwrap();
    };
    cut_power();
    test.run_client(&["cluster", "init"]).assert_success();
    test.sandbox.write_file("records.jsonl", RECORD);
    test.run_client(&["import", "records.jsonl"]).assert_success();
    cut_power();
    test.run_client(&["cluster", "init"]).assert_error("already initialized");
    assert!(test.cluster.get_health().to_string().contains("accept-disks`, which keeps"));
}

#[test]
fn init_completes_the_activation_only_in_an_empty_cluster() {
    for (has_record, expected_version) in
        [(false, meshvm_protocol::INSTALLED_CLUSTER_VERSION), (true, meshvm_protocol::FIRST_CLUSTER_VERSION)]
    {
        let test =
            TestCluster::start_without_activation(ClusterOptions { shard_count: Some(1), ..ClusterOptions::new(3) });
        if has_record {
            test.sandbox.write_file("records.jsonl", RECORD);
            test.run_client(&["import", "records.jsonl"]).assert_success();
        }
        let init = test.run_client(&["cluster", "init"]);
        assert_eq!(init.stderr.contains("already initialized"), has_record, "{init:?}");
        assert_eq!(test.cluster.monitor().get_cluster_map().unwrap().get_cluster_version(), expected_version);
    }
}
