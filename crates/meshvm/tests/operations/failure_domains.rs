//! Failure domains that are set after the founding.

use serde_json::{Value, json};

use super::*;

fn wait_for_domains(test: &TestCluster) -> Value {
    test.run_client(&["cluster", "wait", "--json"]).assert_success().parse_json()["failure_domains"].take()
}

fn kill_process(process: &mut Child) {
    process.kill().unwrap();
    process.wait().unwrap();
}

#[test]
fn restarts_with_failure_domains_spread_every_shard_and_a_later_start_keeps_them() {
    let test = &TestCluster::start(ClusterOptions { shard_count: Some(4), ..ClusterOptions::new(4) });
    let load = Load::start(test);
    let start_node = |node: &meshvm_admin::LocalNode, options: &[&str]| {
        let arguments = ["--log=error", "node", "start", "--data-dir", node.data_directory.to_str().unwrap()];
        test.spawn_client(&[&arguments, options].concat())
    };
    let mut processes = Vec::new();
    for (node, zone) in test.cluster.nodes().iter().zip(["a", "a", "b", "c"]) {
        node.kill().unwrap();
        processes.push(start_node(node, &["--failure-domain", zone]));
        wait_for_domains(test);
    }
    let describe_domain = |name, nodes: &[u32]| json!({"name": name, "nodes": nodes, "stalled_shard_count": 0});
    let expected = json!([describe_domain("a", &[1, 2]), describe_domain("b", &[3]), describe_domain("c", &[4])]);
    assert_eq!(wait_for_domains(test), expected);

    let node = test.cluster.get_node(NodeId(1));
    kill_process(&mut processes[0]);
    wait_for_exit(start_node(node, &["--failure-domain="])).assert_error("a failure domain must have 1 to");
    processes[0] = start_node(node, &[]);
    assert_eq!(wait_for_domains(test), expected);
    let status = test.run_client(&["cluster", "status"]).assert_success().stdout;
    assert!(status.lines().any(|line| line.split_whitespace().eq(["a", "0", "1,2"])), "{status}");

    processes[..2].iter_mut().for_each(kill_process);
    load.finish(&test.cluster.format_address_option());
}
