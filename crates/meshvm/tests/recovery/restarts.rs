//! Graceful stops, restarts beside a dead node, rebuilds and cut links.

use meshvm_chaos::PeerBlocker;
use meshvm_protocol::ShardId;
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;

use super::*;

fn start_with_arguments(node_count: usize, shard_count: u32, arguments: &[&str]) -> TestCluster {
    let node_arguments = arguments.iter().map(ToString::to_string).collect();
    start_with_options(ClusterOptions {
        node_arguments,
        shard_count: Some(shard_count),
        ..ClusterOptions::new(node_count)
    })
}

#[test]
fn graceful_stop_hands_over_every_leadership() {
    let test = &start_cluster(3);
    run_job(test, "before").assert_success();
    test.cluster.get_node(NodeId(1)).stop().unwrap();
    let log = std::fs::read_to_string(&test.cluster.get_node(NodeId(1)).log_path).unwrap();
    assert!(log.contains("stopping as the leader of 0 shards"), "{log}");
    run_job(test, "after").assert_success();
    assert_eq!(Vec::from_iter(count_records(test).into_values()), [WRITE_COUNT; 2]);
}

#[test]
fn operator_ends_the_stall_that_ok_to_stop_predicts() {
    let test = &start_with_arguments(4, 5, &["--rebuild-timeout=86400", "--pin-delay=86400"]);
    test.cluster.wait_until_healthy(TIMEOUT).unwrap();
    test.run_client(&["node", "ok-to-stop", "1"]).assert_success();
    test.run_client(&["node", "ok-to-stop", "9"]).assert_error("node 9 is not a member");
    test.cluster.get_node(NodeId(4)).kill().unwrap();
    write_inputs(test, "job");
    test.wait_for_health("only node 4 has a problem", |health| {
        health.is_available
            && health.shards.iter().flat_map(|shard| &shard.problems).all(|text| text.starts_with("node 4"))
    });
    let verdict = test.run_client(&["node", "ok-to-stop", "1", "--json"]);
    let shards: Vec<_> =
        verdict.parse_json()["shards"].as_array().unwrap().iter().map(|shard| shard["id"].clone()).collect();
    assert_eq!((verdict.code, shards.len()), (Some(1), 2));

    test.run_client(&["run", "count.py", "--inputs=inputs.jsonl", "--job-id=job", "--detach"]).assert_success();
    test.cluster.get_node(NodeId(1)).stop().unwrap();
    test.cluster.start_node(NodeId(1)).unwrap();
    test.wait_for_health("two shards name the command", |health| {
        health.shards.iter().filter(|shard| shard.leader.is_none() && has_problem(shard, "--without-node 4")).count()
            == 2
    });
    let report = test.run_client(&["cluster", "accept-disks", "--without-node=4", "--json"]).assert_success();
    assert_eq!(report.parse_json()["accepted_shards"].as_array(), Some(&shards));
    assert_eq!(sum_counter(test, "shards_accepted"), 0);
    assert!(sum_counter(test, "shards_confirmed") >= 2, "the other shards have not checked the disks");
    assert_eq!(run_job(test, "job").assert_success().parse_json_lines().len(), PROGRAM_COUNT);
    test.cluster.start(TIMEOUT).unwrap();
    assert_eq!(count_records(test)["job"], WRITE_COUNT);
}

#[test]
fn shards_wait_for_a_node_that_is_missing_after_a_power_cut_and_one_command_resumes_them() {
    let test = &start_with_arguments(6, 6, &["--rebuild-timeout=86400"]);
    write_inputs(test, "job");
    test.run_client(&["run", "count.py", "--inputs=inputs.jsonl", "--job-id=job", "--detach"]).assert_success();
    test.cluster.kill().unwrap();
    (1..=5).for_each(|id| assert!(test.cluster.start_node(NodeId(id)).unwrap()));
    test.wait_for_health("every shard waits for node 6 or for its shards", |health| {
        health.shards.iter().all(|shard| {
            let expected = if shard.replicas.contains(&NodeId(6)) { "--without-node 6" } else { "it waits for shard" };
            shard.leader.is_none() && shard.problems.iter().any(|problem| problem.contains(expected))
        })
    });
    let status = test.run_client(&["cluster", "status"]);
    assert!(status.stdout.contains("meshvm cluster accept-disks --without-node 6"), "{status:?}");

    test.run_client(&["cluster", "accept-disks", "--without-node=6"]).assert_success();
    assert_eq!(run_job(test, "job").assert_success().parse_json_lines().len(), PROGRAM_COUNT);
    assert_eq!(sum_counter(test, "shards_accepted"), 0);
    test.cluster.start(TIMEOUT).unwrap();
    assert_eq!(count_records(test)["job"], WRITE_COUNT);
}

/// Kills node 3 of three, and waits until the others have pinned both shards.
fn start_pinned_cluster() -> TestCluster {
    let test = start_with_options(ClusterOptions { shard_count: Some(1), zone_count: 3, ..ClusterOptions::new(3) });
    run_job(&test, "before").assert_success();
    test.cluster.get_node(NodeId(3)).kill().unwrap();
    wait_for_pins(&test);
    test
}

fn wait_for_pins(test: &TestCluster) {
    test.wait_for_health("both survivors hold two pins", |health| {
        health.nodes[..2].iter().all(|node| node.gauges.get("held_pins") == Some(&2))
    });
}

#[test]
fn survivors_restart_beside_a_dead_node_without_the_operator() {
    let test = &start_pinned_cluster();
    for node in [NodeId(1), NodeId(2)] {
        test.cluster.get_node(node).kill().unwrap();
        test.cluster.start_node(node).unwrap();
        run_job(test, &format!("after-{node}")).assert_success();
        wait_for_pins(test);
    }
    assert_eq!(Vec::from_iter(count_records(test).into_values()), [WRITE_COUNT; 3]);
}

#[test]
fn operator_releases_the_pins_of_a_holder_whose_failure_domain_is_lost() {
    let test = &start_pinned_cluster();
    let domain = test.cluster.monitor().get_cluster_map().unwrap().members[&NodeId(2)].failure_domain.clone();
    let arguments = ["cluster", "accept-disks", "--without-domain", &domain];
    test.run_client(&arguments).assert_error("its process has not ended");
    test.run_client(&["cluster", "accept-disks", "--without-domain=none"]).assert_error("failure domains are");
    test.cluster.get_node(NodeId(2)).kill().unwrap();
    test.cluster.start_node(NodeId(3)).unwrap();
    test.wait_for_health("the shards name the pin", |health| {
        health.shards.iter().all(|shard| has_problem(shard, "pinned to node 2"))
    });
    test.run_client(&arguments).assert_success();
}

#[test]
fn empty_disk_beside_a_dead_node_is_not_accepted() {
    let test = &start_cluster(3);
    run_job(test, "job").assert_success();
    test.cluster.get_node(NodeId(3)).kill().unwrap();
    test.cluster.get_node(NodeId(1)).wipe().unwrap();
    test.cluster.start_node(NodeId(1)).unwrap();
    test.wait_for_health("every leader has resigned", |health| {
        health.nodes[1].gauges.get("led_shards") == Some(&0)
            && health.shards.iter().all(|shard| has_problem(shard, "waits for node 3"))
    });
    test.run_client(&["cluster", "accept-disks", "--without-node=3", "--timeout=2"]).assert_error("does not serve");
    assert_eq!(
        test.cluster.get_health().shards.iter().filter(|shard| has_problem(shard, "waits for node 3")).count(),
        6
    );
}

#[test]
fn return_of_a_node_cancels_its_rebuild() {
    let arguments = ["--rebuild-timeout=3", "--rebuild-rate=1MiB", "--checkpoint-log-size=1MiB"];
    let test = &start_with_arguments(4, 1, &arguments);
    // Node 1 needs 40 s to copy shard 1.
    let mut rng = SmallRng::seed_from_u64(1);
    let records = (0..400).map(|key| {
        format!("{}\n", serde_json::json!({"partition": "p", "key": key.to_string(), "value": Alphanumeric.sample_string(&mut rng, 100_000)}))
    });
    test.sandbox.write_file("records.jsonl", records.collect::<String>());
    test.run_client(&["import", "records.jsonl"]).assert_success();
    test.cluster.wait_until_healthy(TIMEOUT).unwrap();
    let get_replicas =
        || Ok::<_, anyhow::Error>(*test.cluster.monitor().get_cluster_map()?.get_replica_set(ShardId(1)));
    test.cluster.get_node(NodeId(4)).kill().unwrap();
    wait_until("the rebuild has begun", TIMEOUT, || Ok(get_replicas()?.configuration.joiner.is_some())).unwrap();
    test.cluster.start_node(NodeId(4)).unwrap();
    let health = test.wait_for_health("a replica is deleted", |health| {
        health.move_count == 0 && health.nodes.iter().any(|node| node.counters.get("replicas_deleted") > Some(&0))
    });
    let counters = &health.nodes[0].counters;
    assert_eq!(
        (counters["snapshots_installed"], counters["replicas_deleted"], health.nodes[3].replica_count),
        (0, 1, 1)
    );
}

#[test]
fn nothing_is_rebuilt_while_a_third_of_the_nodes_is_silent() {
    let test = &start_with_arguments(9, 8, &["--rebuild-timeout=4"]);
    let count_maps = || test.cluster.monitor().get_cluster_map().unwrap().version;
    let initial_count = count_maps();
    for id in [3, 6, 9] {
        test.cluster.get_node(NodeId(id)).send_kill().unwrap();
    }
    let proposal_count = sum_counter(test, "maps_proposed");
    write_inputs(test, "slow");
    // The job outlasts two rebuild timeouts.
    test.run_client(&["run", "count.py", "--inputs=inputs.jsonl", "--rate=12"]).assert_success();
    assert_eq!((sum_counter(test, "maps_proposed"), count_maps()), (proposal_count, initial_count));
    for id in [3, 6] {
        test.cluster.start_node(NodeId(id)).unwrap();
    }
    test.wait_for_health("node 9 is rebuilt", |health| health.nodes[8].replica_count == 0);
    assert_eq!(count_records(test)["slow"], WRITE_COUNT);
}

#[test]
fn hops_pass_between_two_leaders_whose_link_is_cut() {
    let directory = tempfile::tempdir().unwrap();
    let blocker = PeerBlocker::new(directory.path());
    let test = &start_with_arguments(6, 6, &[&blocker.format_node_argument()]);
    // Opposite nodes of the ring share no shard, so no election can route around the cut.
    let links: Vec<_> = (0..6).map(|index| (NodeId(index + 1), NodeId((index + 3) % 6 + 1))).collect();
    let map = test.cluster.map();
    let get_leader = |index: usize| map.get_replicas(map.locate_partition(&index.to_string()))[0];
    assert!((1..STOP_COUNT).any(|index| links.contains(&(get_leader(index - 1), get_leader(index)))));
    blocker.block_peers(&test.cluster, &links).unwrap();
    write_inputs(test, "job");
    let mut client =
        test.spawn_client(&["run", "count.py", "--inputs=inputs.jsonl", "--rate=100", "--output=results.jsonl"]);
    wait_until("the job has ended", TIMEOUT, || Ok(client.try_wait()?.is_some())).unwrap();
    wait_for_exit(client).assert_success();
    assert!(sum_counter(test, "messages_relayed") > 0);
    assert_eq!(count_records(test)["job"], WRITE_COUNT);
}
