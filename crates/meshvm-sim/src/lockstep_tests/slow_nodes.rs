//! Nodes that work, but several times slower than their peers.

use meshvm_protocol::{JobNumber, JobRequest, Slowness};

use super::*;

const SLOW_SYNC_DURATION: Duration = Duration::from_millis(50);

/// Gives every shard an entry each 100 ms, and calls `inject_fault` as often.
fn run_load(cluster: &mut Cluster, seconds: u32, inject_fault: impl Fn(&mut Cluster)) {
    for _ in 0..10 * seconds {
        for shard in (1..=cluster.data_shard_count).map(ShardId) {
            let number = cluster.now.as_millis() as u64 + u64::from(shard.0);
            let request = Request::Shard(shard, ShardRequest::Jobs(JobRequest::CancelJob { job: JobNumber(number) }));
            if let Some(leader) = cluster.find_leader(shard) {
                cluster.pass_input(leader, Input::Request { id: RequestId(number), request });
            }
        }
        inject_fault(cluster);
        cluster.run_for(Duration::from_millis(100), |_, _, _| true);
        cluster.write_checkpoints(&ALL_NODES);
    }
}

fn run_with_syncs(cluster: &mut Cluster, seconds: u32, durations_ms: [u64; 3]) {
    for (id, milliseconds) in ALL_NODES.into_iter().zip(durations_ms) {
        cluster.get_member(id).sync_duration = Duration::from_millis(milliseconds);
    }
    run_load(cluster, seconds, |_| {});
}

fn get_slowness(cluster: &Cluster, id: NodeId) -> Option<Slowness> {
    cluster.members[id.0 as usize - 1].node.as_ref().unwrap().get_status().slowness
}

fn list_idle_nodes(cluster: &Cluster) -> Vec<NodeId> {
    let leaders = Vec::from_iter((0..=cluster.data_shard_count).map(|id| cluster.find_leader(ShardId(id)).unwrap()));
    ALL_NODES.into_iter().filter(|id| !leaders.contains(id)).collect()
}

#[test]
fn node_with_a_slow_disk_hands_over_once_and_returns_later_after_each_relapse() {
    let mut cluster = Cluster::initialize(3, Config::default());
    for (slow_seconds, backoff_seconds) in [(100, 60), (5, 240)] {
        let transfer_count = cluster.sum_counter("leaderships_transferred");
        run_with_syncs(&mut cluster, 5, [50, 5, 5]);
        assert_eq!(list_idle_nodes(&cluster), [FIRST_LEADER]);
        let description = get_slowness(&cluster, FIRST_LEADER).unwrap().to_string();
        assert_eq!(description, "slow: its log syncs take 50.0ms, against 5.0ms on its peers; check its disk");
        run_with_syncs(&mut cluster, slow_seconds, [50, 5, 5]);
        run_with_syncs(&mut cluster, backoff_seconds - 2, [5, 5, 5]);
        assert!(!get_slowness(&cluster, FIRST_LEADER).unwrap().is_current);
        assert_eq!(cluster.sum_counter("leaderships_transferred"), transfer_count + 2);
        run_with_syncs(&mut cluster, 6, [5, 5, 5]);
        assert_eq!((list_idle_nodes(&cluster), get_slowness(&cluster, FIRST_LEADER)), (vec![], None));
    }
}

#[test]
fn leaders_stay_unless_one_node_is_several_times_worse_than_both_peers() {
    for durations_ms in [[200, 200, 200], [200, 80, 80], [200, 200, 5], [5, 0, 0]] {
        let mut cluster = Cluster::initialize(3, Config::default());
        let election_count = cluster.sum_counter("elections_started");
        run_with_syncs(&mut cluster, 20, durations_ms);
        assert_eq!(cluster.sum_counter("elections_started"), election_count, "{durations_ms:?}");
    }
}

#[test]
fn short_slowdowns_that_visit_the_nodes_in_turn_move_no_leader() {
    let mut cluster = Cluster::initialize(3, Config::default());
    let election_count = cluster.sum_counter("elections_started");
    for id in ALL_NODES.repeat(5) {
        cluster.get_member(id).sync_duration = 4 * SLOW_SYNC_DURATION;
        run_load(&mut cluster, 2, |_| {});
        cluster.get_member(id).sync_duration = Duration::ZERO;
    }
    assert_eq!(cluster.sum_counter("elections_started"), election_count);
}

#[test]
fn only_one_replica_avoids_leaderships_and_a_recovered_one_yields_to_a_worse() {
    let mut cluster = Cluster::initialize(3, Config::default());
    run_with_syncs(&mut cluster, 5, [50, 5, 5]);
    for _ in 0..15 {
        run_with_syncs(&mut cluster, 1, [5, 200, 5]);
        assert!(ALL_NODES.iter().filter(|&&id| get_slowness(&cluster, id).is_some()).count() <= 1);
    }
    assert_eq!(list_idle_nodes(&cluster), [CANDIDATE]);
}

#[test]
fn slow_node_hands_over_although_it_cannot_drain_in_time() {
    let mut cluster = Cluster::initialize(3, Config::default());
    run_with_syncs(&mut cluster, 7, [900, 5, 5]);
    assert_eq!(list_idle_nodes(&cluster), [FIRST_LEADER]);
}

fn interrupt_nodes(cluster: &mut Cluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&id| cluster.pass_input(id, Input::ThreadInterrupted(Duration::from_millis(80))));
}

#[test]
fn node_that_rarely_gets_a_cpu_hands_over_unless_its_peers_are_alike() {
    for (nodes, expected) in [(&ALL_NODES[..1], &ALL_NODES[..1]), (&ALL_NODES, &[])] {
        let mut cluster = Cluster::initialize(3, Config::default());
        run_load(&mut cluster, 5, |cluster| interrupt_nodes(cluster, nodes));
        assert_eq!(list_idle_nodes(&cluster), expected);
    }
}

#[test]
fn shard_that_makes_any_leader_slow_moves_ever_more_rarely() {
    let mut cluster = Cluster::initialize(1, Config::default());
    let transfer_counts = [(); 2].map(|()| {
        let earlier_count = cluster.sum_counter("leaderships_transferred");
        run_load(&mut cluster, 200, |cluster| interrupt_nodes(cluster, cluster.find_leader(ShardId(1)).as_slice()));
        cluster.sum_counter("leaderships_transferred") - earlier_count
    });
    assert!(transfer_counts[0] > 0 && transfer_counts[1] <= 8, "{transfer_counts:?}");
}

#[test]
fn node_with_stolen_cpu_time_hands_over_and_stays_without_shards_between_jobs() {
    for (percents, expected) in [([60, 15, 2], &ALL_NODES[..1]), ([60, 50, 50], &[]), ([30, 2, 2], &[])] {
        let mut cluster = Cluster::initialize(3, Config::default());
        run_load(&mut cluster, 4, |cluster| {
            ALL_NODES
                .into_iter()
                .zip(percents)
                .for_each(|(id, percent)| cluster.pass_input(id, Input::StealMeasured(percent)))
        });
        (0..6).for_each(|_| cluster.run_for(Duration::from_secs(9), |_, _, _| true));
        assert_eq!(list_idle_nodes(&cluster), expected);
    }
}

#[test]
fn recurring_interruptions_of_a_leader_lengthen_the_timeouts_before_a_heartbeat_is_late() {
    for (interruption_count, is_replaced) in [(1, true), (3, false)] {
        let mut cluster = Cluster::initialize(3, Config::default());
        let epoch = cluster.get_replica(VOTER).epoch;
        (0..interruption_count).for_each(|_| interrupt_nodes(&mut cluster, &[FIRST_LEADER]));
        cluster.run_for(Duration::from_millis(110), |_, _, _| true);
        let paused_node = cluster.get_member(FIRST_LEADER).node.take();
        cluster.run_for(Duration::from_millis(480), |_, _, _| true);
        cluster.get_member(FIRST_LEADER).node = paused_node;
        cluster.run_for(Duration::from_secs(1), |_, _, _| true);
        assert_eq!(cluster.get_replica(VOTER).epoch > epoch, is_replaced, "{interruption_count} interruptions");
    }
}
