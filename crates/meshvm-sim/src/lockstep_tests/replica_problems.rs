//! A replica that does not keep up with its shard says so, although its process answers.

use meshvm_protocol::{JobRequest, JobResponse, RecordRequest, ReplicaRole};

use super::catch_up::{SHARD, draw_text};
use super::requests::JOB;
use super::*;

fn get_problem(cluster: &Cluster, id: NodeId) -> String {
    cluster.get_shard_replica(id, SHARD).problem.unwrap_or_default()
}

#[test]
fn follower_whose_log_hangs_is_no_part_of_a_quorum() {
    let mut cluster = Cluster::elect_first_leader();
    let follower = cluster.find_follower();
    cluster.get_member(follower).is_disk_stalled = true;
    cluster.import_record("p", "key", 1);
    cluster.run_for(Duration::from_secs(3), |_, _, _| true);
    let replica = cluster.get_shard_replica(follower, SHARD);
    assert!(replica.role == ReplicaRole::Recovering && get_problem(&cluster, follower).contains("sync"), "{replica:?}");

    cluster.get_member(follower).is_disk_stalled = false;
    cluster.run_until(|cluster| get_problem(cluster, follower).is_empty(), |_, _, _| true);
}

/// In one of the runs, the log hangs between the sync of a stop and that of its commit record.
#[test]
fn program_finishes_at_whichever_step_the_log_of_its_leader_hangs() {
    for step_count in 0..16 {
        let mut cluster = Cluster::initialize(2, Config::default());
        let leader = cluster.find_leader(programs::DATA_SHARD).unwrap();
        cluster.launch_job(1, 1, "", "hop(data)\nput('key', 1)");
        (0..step_count).for_each(|_| cluster.step_nodes(|_, _, _| true));
        cluster.get_member(leader).is_disk_stalled = true;
        cluster.run_until_result_count(1);
    }
}

#[test]
fn leader_whose_reads_hang_is_replaced_until_they_return() {
    let mut cluster = Cluster::elect_first_leader();
    let leader = cluster.find_leader(SHARD).unwrap();
    cluster.get_member(leader).disk.0.borrow_mut().page_cache = Some(Default::default());
    let request = Request::Shard(SHARD, ShardRequest::Jobs(JobRequest::ReadResults { job: JOB, first_index: 0 }));
    cluster.pass_input(leader, Input::Request { id: RequestId(2), request });
    cluster.run_for(Duration::from_secs(8), |_, _, _| true);
    assert_eq!(cluster.find_leader(SHARD), Some(leader));
    for _ in 0..3 {
        cluster.run_for(Duration::from_secs(8), |_, _, _| true);
        assert_ne!(cluster.find_leader(SHARD).unwrap(), leader);
        assert!(get_problem(&cluster, leader).contains("read"));
    }
    let last_load = cluster.get_member(leader).disk.0.borrow().last_load;
    cluster.pass_input(leader, Input::PagesLoaded(last_load));
    cluster.run_for(Duration::from_secs(5), |_, _, _| true);
    cluster.run_until(|cluster| cluster.find_leader(SHARD) == Some(leader), |_, _, _| true);
}

#[test]
fn resumed_follower_is_not_current_while_it_reads_old_heartbeats() {
    let mut cluster = Cluster::elect_first_leader();
    let (leader, follower) = (cluster.find_leader(SHARD).unwrap(), cluster.find_follower());
    let paused_node = cluster.get_member(follower).node.take();
    cluster.run_for(Duration::from_secs(3), |_, recipient, _| recipient != follower);
    cluster.import_record("p", "key", 1);
    let committed_index = cluster.get_shard_replica(leader, SHARD).applied_index;

    cluster.get_member(follower).node = paused_node;
    for (sender, _, message) in std::mem::take(&mut cluster.undelivered) {
        cluster.pass_input(follower, Input::Message { sender, message });
    }
    cluster.run_until(|cluster| get_problem(cluster, follower).is_empty(), |_, _, _| true);
    assert!(cluster.get_shard_replica(follower, SHARD).applied_index >= committed_index);
}

#[test]
fn node_that_receives_no_large_messages_leads_nothing_until_it_does() {
    let mut cluster = Cluster::elect_first_leader();
    let is_delivered =
        |_, recipient, message: &PeerMessage| recipient != FIRST_LEADER || message.estimate_bytes() < 1400;
    let import_id = cluster.open_import();
    let value = crate::workload::encode_document(&draw_text(0, 5000));
    let records = vec![meshvm_protocol::Record { partition: "p".into(), key: "key".into(), value }];
    cluster.call_shard_with_filter(
        SHARD,
        ShardRequest::Records(RecordRequest::Import { import_id, batch_index: 0, known_index: 0, records }),
        is_delivered,
    );
    cluster.run_for(Duration::from_secs(3), is_delivered);
    assert!(cluster.is_leader(FIRST_LEADER));

    cluster.run_until(|cluster| cluster.is_leader(CANDIDATE), is_delivered);
    let epoch = cluster.get_replica(CANDIDATE).epoch;
    cluster.run_for(Duration::from_secs(8), is_delivered);
    assert_eq!(cluster.get_replica(CANDIDATE).epoch, epoch);
    cluster.run_until(|cluster| cluster.is_leader(FIRST_LEADER), |_, _, _| true);
}

/// Of the shards that the node follows, only the program's home has a large entry.
#[test]
fn node_that_receives_no_large_messages_is_replaced_although_most_shards_have_small_entries() {
    let mut cluster = Cluster::initialize(6, Config::default());
    let leader = cluster.find_leader(programs::DATA_SHARD).unwrap();
    let is_delivered = |_, recipient, message: &PeerMessage| recipient != leader || message.estimate_bytes() < 1400;
    let source = "from meshvm import hop, put\ndef main(request):\n    hop(request[0])\n    put('key', request[1])\n";
    let input = serde_json::json!([cluster.find_partition(programs::DATA_SHARD), draw_text(0, 3000)]);
    let launch = cluster.build_launch(programs::HOME, source, &input);
    assert!(matches!(
        cluster.call_shard_with_filter(programs::HOME, launch, is_delivered),
        Response::Jobs(JobResponse::Launched { .. })
    ));
    (0..5).for_each(|_| cluster.run_for(Duration::from_secs(8), is_delivered));
    let result_count = cluster.sum_counter("results_committed");

    cluster.run_until_result_count(1);
    assert_eq!(result_count, 1, "the program hangs until large messages arrive");
}
