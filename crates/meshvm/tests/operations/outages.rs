//! Membership changes and checks beside silent nodes and cut links.

use super::support::{Sandbox, send_request};
use super::*;

#[test]
fn a_node_is_removed_during_an_outage_of_many() {
    let node_arguments = vec!["--rebuild-timeout=3".to_owned(), "--memory-budget=32MiB".to_owned()];
    let test = &TestCluster::start(ClusterOptions { node_arguments, shard_count: Some(23), ..ClusterOptions::new(12) });
    // Every shard loses one replica.
    [1, 4, 7, 10].into_iter().for_each(|id| test.cluster.get_node(NodeId(id)).send_kill().unwrap());
    test.run_client(&["node", "remove", "1", "--no-wait"]).assert_success();
    test.wait_for_health("node 1 is removed", |health| health.is_available && health.nodes.len() == 11);
    test.run_client(&["node", "remove", "2", "--no-wait"]).assert_success();
    test.wait_for_health("node 2 is removed", |health| health.is_available && health.nodes.len() == 10);
}

#[test]
fn an_empty_founder_without_replicas_gets_the_map_from_members_that_it_does_not_know() {
    let node_arguments = vec![crate::FIXED_SHARD_COUNT.to_owned()];
    let test = &TestCluster::start(ClusterOptions { node_arguments, shard_count: Some(1), ..ClusterOptions::new(3) });
    let (mut addresses, mut nodes) = (Vec::new(), Vec::new());
    for index in 0..3 {
        addresses.push(find_free_address(test));
        let seeds = test.cluster.format_address_option();
        nodes.push(start_joining_node(test, &seeds, &format!("new-{index}"), &addresses[index]));
    }
    for (command, id) in [("drain", "1"), ("remove", "2"), ("remove", "3")] {
        test.run_client(&["node", command, id, "--address", &addresses.join(",")]).assert_success();
    }
    test.cluster.kill().unwrap();
    let founder = test.cluster.get_node(NodeId(1));
    founder.wipe().unwrap();
    test.cluster.start_node(founder.id).unwrap();
    wait_until("node 1 knows the four members", TIMEOUT, || {
        let status = test.cluster.monitor().get_node_status(&founder.address, TIMEOUT);
        Ok(status.is_ok_and(|status| status.gauges["cluster_nodes"] == 4))
    })
    .unwrap();
}

#[test]
fn ok_to_stop_refuses_if_the_other_replicas_cannot_reach_each_other() {
    let links = Sandbox::new();
    let node_arguments = vec![format!("--blocked-peers-file={}", links.get_path("{id}").display())];
    let test = &TestCluster::start(ClusterOptions { node_arguments, shard_count: Some(1), ..ClusterOptions::new(4) });
    // Node 1 leads its only shard, whose followers are nodes 2 and 3.
    test.wait_for_health("the leaders are the preferred ones", ClusterHealth::has_preferred_leaders);
    links.write_file("2", "3");
    wait_until("ok-to-stop names the link", TIMEOUT, || {
        let verdict = test.run_client(&["node", "ok-to-stop", "1"]);
        Ok(verdict.code == Some(1) && verdict.stdout.contains("shard 0: node 3 gets no heartbeat from node 2"))
    })
    .unwrap();
}

#[test]
fn a_removed_node_is_not_ready_after_a_restart() {
    let test = &TestCluster::start(ClusterOptions { shard_count: Some(3), ..ClusterOptions::new(4) });
    let node = test.cluster.get_node(NodeId(4));
    test.run_client(&["node", "remove", "4"]).assert_success();
    let count_warnings = || std::fs::read_to_string(&node.log_path).unwrap().matches("was removed").count();
    wait_until("node 4 knows of its removal", TIMEOUT, || Ok(count_warnings() == 1)).unwrap();
    node.stop().unwrap();
    std::fs::write(&node.log_path, "").unwrap();
    test.cluster.start_node(node.id).unwrap();
    wait_until("node 4 serves with the last map", TIMEOUT, || {
        let status = test.cluster.monitor().get_node_status(&node.address, TIMEOUT);
        Ok(status.is_ok_and(|status| status.gauges["cluster_nodes"] == 3))
    })
    .unwrap();
    assert_eq!((send_request(test, 3, "GET /readyz", "").0, count_warnings()), (503, 1));
}

#[test]
fn a_drain_avoids_a_target_that_the_leaders_cannot_reach() {
    let links = Sandbox::new();
    let node_arguments =
        vec![format!("--blocked-peers-file={}", links.get_path("{id}").display()), "--rebuild-timeout=3".to_owned()];
    let test = &TestCluster::start(ClusterOptions { node_arguments, shard_count: Some(1), ..ClusterOptions::new(5) });
    // Node 2 leads the only shard of node 4, and node 5 has no replica.
    links.write_file("2", "5");
    links.write_file("5", "2");
    std::thread::sleep(std::time::Duration::from_millis(500));
    test.run_client(&["node", "drain", "4", "--no-wait"]).assert_success();
    test.wait_for_health("node 4 is drained", |health| health.nodes[3].replica_count == 0);
}

#[test]
fn a_throttled_node_hands_its_shards_over_and_every_interface_names_it() {
    let test = &TestCluster::start(ClusterOptions::new(3));
    let wait_for_handover = || {
        test.wait_for_health("node 3 is slow and leads nothing", |health| {
            health.is_available && health.nodes[2].slowness.is_some() && health.nodes[2].leader_count == 0
        });
    };
    test.cluster.get_node(NodeId(3)).throttle_during(wait_for_handover).unwrap();
    let status = test.cluster.get_health().to_string();
    assert!(status.contains("node 3 (") && status.contains("slow: "), "{status}");
    assert!(send_request(test, 2, "GET /metrics", "").1.contains("\nmeshvm_is_slow 1\n"));
    let overview: serde_json::Value = serde_json::from_str(&send_request(test, 0, "GET /v1/overview", "").1).unwrap();
    assert!(overview["nodes"][2]["problem"].as_str().is_some_and(|text| text.contains("slow: ")), "{overview}");
}

#[test]
fn status_queries_do_not_wait_for_a_silent_zone() {
    let test = &TestCluster::start(ClusterOptions { zone_count: 3, ..ClusterOptions::new(6) });
    let silent_nodes = [NodeId(1), NodeId(4)];
    silent_nodes.iter().for_each(|&id| test.cluster.get_node(id).pause().unwrap());
    test.wait_for_health("the other zones lead", |health| health.is_available);
    let statuses = test.cluster.monitor().get_node_statuses(test.cluster.map(), TIMEOUT);
    for id in silent_nodes {
        let error = statuses[&id].as_ref().unwrap_err().to_string();
        assert!(error.contains("its peers do not hear it"), "{error}");
    }
    let nodes: serde_json::Value = serde_json::from_str(&send_request(test, 1, "GET /v1/nodes", "").1).unwrap();
    for index in [0, 3] {
        let error = nodes["nodes"][index]["error"].to_string();
        assert!(error.contains("its peers do not hear it"), "{error}");
    }
}
