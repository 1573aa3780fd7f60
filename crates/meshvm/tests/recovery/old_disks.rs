//! Two replicas restart together, and their disks may be old.

use std::process::Command;

use meshvm_protocol::AuditState;

use super::*;

const ACCEPT_DISKS: [&str; 2] = ["cluster", "accept-disks"];

/// Finishes the job `lost` without node 3, and kills all nodes. Nodes 1 and 2 then lose that job: those in
/// `copied_nodes` get an earlier copy of their directory, and the other an empty one.
fn lose_finished_job(node_count: usize, copied_nodes: &[u32]) -> TestCluster {
    let test = start_cluster(node_count);
    let get_node = |id| test.cluster.get_node(NodeId(id));
    let get_copy_path = |id| test.sandbox.get_path(&format!("copy-{id}"));
    get_node(3).kill().unwrap();
    for &id in copied_nodes {
        get_node(id).pause().unwrap();
        let status = Command::new("cp").arg("-a").arg(&get_node(id).data_directory).arg(get_copy_path(id)).status();
        assert!(status.unwrap().success());
        get_node(id).resume().unwrap();
    }
    run_job(&test, "lost").assert_success();
    test.cluster.kill().unwrap();
    for id in 1..=2 {
        std::fs::rename(&get_node(id).data_directory, test.sandbox.get_path(&format!("original-{id}"))).unwrap();
    }
    for &id in copied_nodes {
        std::fs::rename(get_copy_path(id), &get_node(id).data_directory).unwrap();
    }
    test
}

/// The client waits for longer than any timeout of the nodes.
fn assert_repeat_is_refused(test: &TestCluster) {
    let arguments = ["run", "count.py", "--inputs=inputs.jsonl", "--job-id=lost", "--request-timeout=3"];
    let repeat = test.run_client(&arguments);
    assert_eq!((repeat.code, repeat.stdout.as_str()), (Some(2), ""), "{}", repeat.stderr);
    assert_eq!(sum_counter(test, "leaderships_gained"), 0);
}

/// Only an elected leader reports this state. The name of the command alone would also match a replica that rejoins.
fn wait_for_operator_request(test: &TestCluster) {
    let request = AuditState::AwaitingOperator.to_string();
    test.wait_for_health("every shard names the command", |health| {
        health.shards.iter().all(|shard| shard.is_unconfirmed && has_problem(shard, &request))
    });
}

#[test]
fn three_nodes_stall_after_an_empty_and_an_old_disk() {
    let test = &lose_finished_job(3, &[2]);
    start_nodes(test);
    wait_for_operator_request(test);
    // No disk is empty at this restart, so only the durable mark stops the shards.
    test.cluster.kill().unwrap();
    start_nodes(test);
    wait_for_operator_request(test);
    assert_repeat_is_refused(test);
    let status = test.run_client(&["cluster", "status"]);
    assert!(status.code == Some(1) && status.stdout.contains("6 shards are unconfirmed"), "{status:?}");

    test.run_client(&RECOVER).assert_error("--forget-jobs");
    test.run_client(&RECOVER).assert_error("--forget-jobs");
    test.run_client(&[&RECOVER[..], &["--forget-jobs"]].concat()).assert_success();
    run_job(test, "after").assert_success();
    assert_eq!(count_records(test), [("after".to_owned(), WRITE_COUNT)].into());
}

fn check_late_witness(copied_nodes: &[u32]) {
    let test = &lose_finished_job(4, copied_nodes);
    (1..=3).for_each(|id| assert!(test.cluster.start_node(NodeId(id)).unwrap()));
    test.wait_for_health("shard 0 waits for node 4", |health| has_problem(&health.shards[0], "it waits for shard"));
    assert_repeat_is_refused(test);
    test.run_client(&[&ACCEPT_DISKS[..], &["--timeout=1"]].concat()).assert_error("does not serve");

    start_nodes(test);
    test.wait_for_health("node 4 proves the loss", |health| {
        [0, 4].into_iter().all(|shard| has_problem(&health.shards[shard], "other nodes prove"))
    });
    test.run_client(&ACCEPT_DISKS).assert_error("cannot be accepted");
    assert_eq!(sum_counter(test, "leaderships_gained"), 0);
    test.run_client(&RECOVER).assert_error("--forget-jobs");
    test.run_client(&[&RECOVER[..], &["--forget-jobs"]].concat()).assert_success();
    run_job(test, "after").assert_success();
    assert_eq!(count_records(test)["after"], WRITE_COUNT);
}

#[test]
fn four_nodes_wait_for_the_late_witness_of_an_empty_and_an_old_disk() {
    check_late_witness(&[2]);
}

#[test]
fn four_nodes_wait_for_the_late_witness_of_two_old_disks() {
    check_late_witness(&[1, 2]);
}

/// Kills all nodes just after the launch of the job `interrupted`.
fn interrupt_job(node_count: usize) -> TestCluster {
    let test = start_cluster(node_count);
    write_inputs(&test, "interrupted");
    test.run_client(&["run", "count.py", "--inputs=inputs.jsonl", "--job-id=interrupted", "--detach"]).assert_success();
    test.cluster.kill().unwrap();
    test
}

fn assert_job_finishes(test: &TestCluster) {
    assert_eq!(run_job(test, "interrupted").assert_success().parse_json_lines().len(), PROGRAM_COUNT);
    assert_eq!((count_records(test)["interrupted"], sum_counter(test, "programs_launched")), (WRITE_COUNT, 0));
}

#[test]
fn accepted_disks_keep_their_programs() {
    let test = &interrupt_job(3);
    test.cluster.get_node(NodeId(1)).wipe().unwrap();
    start_nodes(test);
    wait_for_operator_request(test);
    assert!(test.run_client(&ACCEPT_DISKS).assert_success().stdout.contains("6 shards"));
    assert_job_finishes(test);
    test.cluster.kill().unwrap();
    test.cluster.start(TIMEOUT).unwrap();
    assert!(test.run_client(&ACCEPT_DISKS).assert_success().stdout.contains("nothing was changed"));
}

#[test]
fn shard_on_other_disks_confirms_without_the_operator() {
    let test = &interrupt_job(4);
    test.cluster.get_node(NodeId(1)).wipe().unwrap();
    test.cluster.start(TIMEOUT).unwrap();
    assert_job_finishes(test);
}

#[test]
fn forced_acceptance_does_not_wait_for_a_node_that_stays_down() {
    let test = &interrupt_job(4);
    (1..=3).for_each(|id| assert!(test.cluster.start_node(NodeId(id)).unwrap()));
    test.wait_for_health("the shards of nodes 1 to 3 wait for node 4", |health| {
        [0, 4].into_iter().all(|shard| has_problem(&health.shards[shard], "it waits for shard"))
    });
    let report = test.run_client(&[&ACCEPT_DISKS[..], &["--force", "--json"]].concat()).assert_success().parse_json();
    assert_eq!(report["accepted_shards"], serde_json::json!([0, 4]));
    test.wait_for_health("shard 4 serves", |health| health.shards[4].is_healthy());
    test.cluster.start(TIMEOUT).unwrap();
    assert_job_finishes(test);
}

/// The stalled shards have elected leaders, whose first entries replace some that the directory has applied.
#[test]
fn directory_that_is_put_back_proves_the_loss() {
    let test = &lose_finished_job(3, &[2]);
    start_nodes(test);
    wait_for_operator_request(test);
    let node = test.cluster.get_node(NodeId(1));
    node.wipe().unwrap();
    std::fs::rename(test.sandbox.get_path("original-1"), &node.data_directory).unwrap();
    start_nodes(test);
    test.wait_for_health("every shard knows of the loss", |health| {
        health
            .shards
            .iter()
            .all(|shard| has_problem(shard, "other nodes prove") && has_problem(shard, "its disk has committed"))
    });
    test.run_client(&ACCEPT_DISKS).assert_error("cannot be accepted");
    test.run_client(&[&RECOVER[..], &["--forget-jobs"]].concat()).assert_success();
    let record_counts = count_records(test);
    assert_eq!(record_counts["lost"], WRITE_COUNT);
    assert_eq!(run_job(test, "lost").assert_success().parse_json_lines().len(), PROGRAM_COUNT);
    assert_eq!((count_records(test), sum_counter(test, "programs_launched")), (record_counts, 0));
    run_job(test, "after").assert_success();
    assert_eq!(count_records(test)["after"], WRITE_COUNT);
}

#[test]
fn old_disk_that_is_accepted_without_a_node_is_contradicted_by_other_shards() {
    let test = &lose_finished_job(4, &[1]);
    [1, 3, 4].into_iter().for_each(|id| assert!(test.cluster.start_node(NodeId(id)).unwrap()));
    test.wait_for_health("shard 0 names the option", |health| has_problem(&health.shards[0], "--without-node 2"));
    test.run_client(&[&ACCEPT_DISKS[..], &["--without-node=2"]].concat()).assert_error("cannot be accepted");
    assert_repeat_is_refused(test);
}

#[test]
fn old_disk_that_is_accepted_without_a_node_catches_up_with_its_current_peer() {
    let test = &lose_finished_job(3, &[1]);
    std::fs::rename(test.sandbox.get_path("original-2"), &test.cluster.get_node(NodeId(2)).data_directory).unwrap();
    (1..=2).for_each(|id| assert!(test.cluster.start_node(NodeId(id)).unwrap()));
    test.wait_for_health("shard 0 names the option", |health| has_problem(&health.shards[0], "--without-node 3"));
    test.run_client(&[&ACCEPT_DISKS[..], &["--without-node=3"]].concat()).assert_success();
    assert_eq!(run_job(test, "lost").assert_success().parse_json_lines().len(), PROGRAM_COUNT);
    assert_eq!((count_records(test)["lost"], sum_counter(test, "programs_launched")), (WRITE_COUNT, 0));
}

/// Restarts node 1 of a recovered cluster on the directory `original-1`, after a new job.
fn assert_returning_directory_changes_nothing(test: &TestCluster) {
    run_job(test, "after").assert_success();
    test.cluster.wait_until_healthy(TIMEOUT).unwrap();
    let node = test.cluster.get_node(NodeId(1));
    node.wipe().unwrap();
    std::fs::rename(test.sandbox.get_path("original-1"), &node.data_directory).unwrap();
    test.cluster.start(TIMEOUT).unwrap();
    test.cluster.wait_until_healthy(TIMEOUT).unwrap();
    test.cluster.get_node(NodeId(2)).kill().unwrap();
    assert_eq!(count_records(test), [("after".to_owned(), WRITE_COUNT)].into());
}

#[test]
fn directory_that_returns_after_the_recovery_of_unconfirmed_shards_changes_nothing() {
    let test = &lose_finished_job(3, &[2]);
    start_nodes(test);
    wait_for_operator_request(test);
    test.run_client(&[&RECOVER[..], &["--forget-jobs"]].concat()).assert_success();
    assert_returning_directory_changes_nothing(test);
}

#[test]
fn directory_of_a_recovery_that_all_disks_have_lost_changes_nothing() {
    // The directory has the same incarnation as the cluster, or a later one.
    for earlier_recovery_count in [1, 2] {
        let test = &start_cluster(3);
        let recover_cluster = || {
            (2..=3).for_each(|id| test.cluster.get_node(NodeId(id)).wipe().unwrap());
            start_nodes(test);
            wait_for_lost_shards(test, 6);
            test.run_client(&[&RECOVER[..], &["--forget-jobs"]].concat()).assert_success();
            test.cluster.wait_until_healthy(TIMEOUT).unwrap();
        };
        (0..earlier_recovery_count).for_each(|_| recover_cluster());
        run_job(test, "lost").assert_success();
        test.cluster.kill().unwrap();
        std::fs::rename(&test.cluster.get_node(NodeId(1)).data_directory, test.sandbox.get_path("original-1")).unwrap();
        recover_cluster();
        assert_returning_directory_changes_nothing(test);
    }
}
