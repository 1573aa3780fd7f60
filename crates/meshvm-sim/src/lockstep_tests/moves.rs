//! Moves of replicas that depend on the first map, or on the speed of a node.

use std::collections::VecDeque;

use meshvm_protocol::{ClusterRequest, NodeState, RecordRequest};

use super::catch_up::SHARD;
use super::*;

impl Cluster {
    pub(super) fn get_map(&self) -> &ClusterMap {
        self.members[0].node.as_ref().unwrap().map()
    }

    pub(super) fn request_change(&mut self, change: MembershipChange) {
        let request = Request::Shard(
            ShardId::METADATA,
            ShardRequest::Cluster(ClusterRequest::ChangeMembership(change, u64::MAX)),
        );
        self.pass_input(self.find_leader(ShardId::METADATA).unwrap(), Input::Request { id: RequestId(2), request });
    }

    pub(super) fn add_joiner(&mut self) {
        self.request_change(MembershipChange::Join(build_member(JOINER.0)));
        self.run_until(|cluster| cluster.get_map().members.contains_key(&JOINER), |_, _, _| true);
        self.start_with_map(JOINER, self.get_map().clone());
    }
}

#[test]
fn first_placement_on_unequal_hosts_is_balanced() {
    let build_founder =
        |index: u32| meshvm_protocol::Member { address: index.to_string(), ..build_member(1 + index % 2) };
    let other_founders = (0..10)
        .map(build_founder)
        .chain(["a", "b"].map(|name| meshvm_protocol::Member { address: name.into(), ..build_member(3) }));
    let mut cluster = Cluster { data_shard_count: 60, other_founders: other_founders.collect(), ..Cluster::default() };
    for id in ALL_NODES {
        cluster.start_node(id);
        let request = Request::Initialize { boot_id: cluster.start_count, founding: FoundingId(1) };
        cluster.pass_input(id, Input::Request { id: RequestId(1), request });
    }
    let count_targets = |cluster: &Cluster| {
        let map = cluster.get_map();
        map.all_shards().filter(|&shard| map.get_replica_set(shard).target.contains(&VOTER)).count()
    };
    assert_eq!(count_targets(&cluster), 37);
    cluster.run_until(|cluster| count_targets(cluster) < 37, |_, recipient, _| ALL_NODES.contains(&recipient));
}

#[test]
fn drain_under_load_ends_although_the_new_node_is_always_behind() {
    const DELAY: Duration = Duration::from_millis(900);
    let mut cluster = Cluster::elect_first_leader();
    let drained_node = cluster.find_leader(SHARD).unwrap();
    cluster.add_joiner();
    cluster.request_change(MembershipChange::SetState(drained_node, NodeState::Draining));
    let (mut queue, deadline) = (VecDeque::new(), cluster.now + Duration::from_secs(60));
    while cluster.get_map().get_replicas(SHARD).contains(&drained_node) {
        assert!(cluster.now < deadline, "the drain has not ended: {:?}", cluster.get_map());
        // Each step has an entry.
        let request = Request::Shard(
            SHARD,
            ShardRequest::Records(RecordRequest::OpenImport { nonce: cluster.now.as_micros() as _ }),
        );
        cluster.pass_input(drained_node, Input::Request { id: RequestId(3), request });
        cluster.step_nodes(|_, recipient, _| recipient != JOINER);
        cluster.write_checkpoints(&[FIRST_LEADER, CANDIDATE, VOTER, JOINER]);
        queue.extend(cluster.undelivered.drain(..).map(|(sender, _, message)| (cluster.now + DELAY, sender, message)));
        while let Some((_, sender, message)) = queue.pop_front_if(|(time, ..)| *time <= cluster.now) {
            cluster.pass_input(JOINER, Input::Message { sender, message });
        }
    }
}

#[test]
fn node_with_a_stalled_log_gets_no_replica_until_it_syncs() {
    let mut cluster = Cluster::initialize(3, Config { rebuild_timeout: Duration::from_secs(8), ..Config::default() });
    cluster.add_joiner();
    cluster.get_member(JOINER).is_disk_stalled = true;
    cluster.run_until(|cluster| cluster.get_map().count_moves() > 0, |_, _, _| true);
    let is_target = |cluster: &Cluster| {
        let map = cluster.get_map();
        map.all_shards().any(|shard| map.get_replica_set(shard).target.contains(&JOINER))
    };
    (0..3).for_each(|_| cluster.run_for(Duration::from_secs(5), |_, _, _| true));
    assert!(!is_target(&cluster) && cluster.get_map().dead_nodes.is_empty(), "{:?}", cluster.get_map());
    cluster.get_member(JOINER).is_disk_stalled = false;
    cluster.run_until(is_target, |_, _, _| true);
}

#[test]
fn move_leaves_a_node_whose_checkpoint_of_a_snapshot_hangs() {
    let config = Config {
        rebuild_timeout: Duration::from_secs(8),
        retained_log_bytes: 0,
        checkpoint_log_bytes: 1,
        ..Config::default()
    };
    let mut cluster = Cluster::initialize(3, config);
    let run_until = |cluster: &mut Cluster, duration, is_done: fn(&Cluster) -> bool| {
        let deadline = cluster.now + Duration::from_secs(duration);
        while cluster.now < deadline && !is_done(cluster) {
            cluster.step_nodes(|_, _, _| true);
            cluster.write_checkpoints(&ALL_NODES);
        }
        is_done(cluster)
    };
    run_until(&mut cluster, 1, |_| false);
    cluster.config.checkpoint_log_bytes = Config::default().checkpoint_log_bytes;
    cluster.add_joiner();
    cluster.get_member(JOINER).is_checkpoint_stalled = true;
    assert!(run_until(&mut cluster, 1, |cluster| cluster.get_map().count_moves() > 0));
    assert!(!run_until(&mut cluster, 10, |cluster| cluster.get_map().count_moves() == 0));
    assert!(run_until(&mut cluster, 20, |cluster| cluster.get_map().count_moves() == 0), "{:?}", cluster.get_map());
}

/// The fourth founder shares no shard with `FIRST_LEADER`, and knows a process that the disk of that node lacks.
fn rebuild_with_former_peer(is_reachable_earlier: bool) {
    let start_cluster = |clock_seconds| {
        let config = Config { clock_origin: Duration::from_secs(clock_seconds), ..Config::default() };
        let other_founders = vec![build_member(JOINER.0)];
        let mut cluster = Cluster { data_shard_count: 1, other_founders, config, ..Cluster::default() };
        for id in [FIRST_LEADER, CANDIDATE, VOTER, JOINER] {
            cluster.start_node(id);
            let request = Request::Initialize { boot_id: cluster.start_count, founding: FoundingId(1) };
            cluster.pass_input(id, Input::Request { id: RequestId(1), request });
        }
        cluster.run_for(Duration::from_secs(3), |_, _, _| true);
        cluster
    };
    let mut cluster = start_cluster(0);
    assert!(!cluster.last_batches.contains_key(&(FIRST_LEADER, JOINER)));
    let message = start_cluster(10).last_batches[&(FIRST_LEADER, CANDIDATE)].clone();
    cluster.pass_input(JOINER, Input::Message { sender: FIRST_LEADER, message });
    cluster.run_for(Duration::from_secs(5), |sender, _, _| is_reachable_earlier || sender != JOINER);

    cluster.get_member(VOTER).node = None;
    cluster.request_change(MembershipChange::SetState(VOTER, NodeState::Removing));
    let deadline = cluster.now + Duration::from_secs(60);
    while cluster.get_map().members.contains_key(&VOTER) {
        assert!(cluster.now < deadline, "the rebuild has not ended: {:?}", cluster.get_replica(FIRST_LEADER).problem);
        cluster.step_nodes(|_, _, _| true);
        cluster.write_checkpoints(&[FIRST_LEADER, CANDIDATE, JOINER]);
    }
}

#[test]
fn rebuild_brings_a_node_with_an_old_disk_to_a_former_peer() {
    rebuild_with_former_peer(true);
}

#[test]
fn rebuild_brings_a_node_with_an_old_disk_to_a_former_peer_that_was_unreachable() {
    rebuild_with_former_peer(false);
}

#[test]
fn drain_ends_although_the_leader_cannot_reach_the_only_destination() {
    let mut cluster = Cluster::initialize(1, Config { rebuild_timeout: Duration::from_secs(6), ..Config::default() });
    cluster.cut_link = Some([cluster.find_leader(SHARD).unwrap(), JOINER]);
    cluster.add_joiner();
    cluster.request_change(MembershipChange::SetState(VOTER, NodeState::Draining));
    let deadline = cluster.now + Duration::from_secs(90);
    while cluster.get_map().get_replicas(SHARD).contains(&VOTER) {
        assert!(cluster.now < deadline, "the drain has not ended: {:?}", cluster.get_map());
        cluster.step_nodes(|_, _, _| true);
        cluster.write_checkpoints(&[FIRST_LEADER, CANDIDATE, VOTER, JOINER]);
    }
}

#[test]
fn dead_destination_is_detected_before_the_voters_take_turns() {
    let mut cluster = Cluster::initialize(1, Config { rebuild_timeout: Duration::from_secs(12), ..Config::default() });
    cluster.add_joiner();
    cluster.get_member(JOINER).node = None;
    // No leader has observed the whole silence.
    cluster.run_for(Duration::from_secs(9), |_, _, _| true);
    let paused_node = cluster.get_member(FIRST_LEADER).node.take();
    cluster.run_for(Duration::from_secs(2), |_, _, _| false);
    cluster.get_member(FIRST_LEADER).node = paused_node;
    (0..6).for_each(|_| cluster.run_for(Duration::from_secs(5), |_, _, _| true));
    assert!(cluster.get_map().dead_nodes.contains(&JOINER), "{:?}", cluster.get_map());
}

/// The old disk may have lost a commit that it shared only with the new voter.
#[test]
fn disk_from_before_a_move_waits_for_the_voter_that_the_answers_name() {
    let mut cluster = Cluster::elect_first_leader();
    let images = cluster.copy_disks();
    cluster.add_joiner();
    cluster.request_change(MembershipChange::SetState(CANDIDATE, NodeState::Draining));
    cluster.run_until(|cluster| cluster.get_map().iter_shards_of(CANDIDATE).next().is_none(), |_, _, _| true);
    cluster.run_connected();

    cluster.restart_from_copy(VOTER, &images);
    cluster.cut_link = Some([VOTER, JOINER]);
    // A map or an entry would name the new voter too.
    cluster.run_for(Duration::from_secs(2), |_, recipient, message| {
        recipient != VOTER || format!("{message:?}").contains("Rejoin")
    });
    // The end of the rejoin sets the floor.
    let ReplicaRecoveryState { floor, configuration, .. } = cluster.get_recovery_state(VOTER);
    assert_eq!((floor, configuration.has_voter(JOINER)), (Default::default(), true));

    cluster.cut_link = None;
    cluster.run_connected();
    assert_eq!(cluster.get_replica(VOTER).problem, None);
}
