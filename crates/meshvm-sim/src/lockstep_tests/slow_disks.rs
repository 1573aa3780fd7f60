//! Logs whose syncs finish, but take longer than `STALL_TIMEOUT`.

use super::programs::DATA_SHARD;
use super::*;

const PROGRAM_BODY: &str = "for _ in range(4):\n    hop(data)\n    add('key', 'count', 1)\n    hop(home)";

/// The durations differ by 7% from node to node, so that the syncs do not end together.
fn delay_syncs(cluster: &mut Cluster, nodes: &[NodeId], duration: Duration) {
    nodes.iter().for_each(|&id| cluster.get_member(id).sync_duration = duration * (93 + 7 * id.0) / 100);
}

#[track_caller]
fn run_with_timeout(cluster: &mut Cluster, timeout: Duration, is_done: impl Fn(&Cluster) -> bool) {
    let deadline = cluster.now + timeout;
    while !is_done(cluster) {
        assert!(cluster.now < deadline, "the condition does not hold after {timeout:?}");
        cluster.run_for(Duration::from_millis(100), |_, _, _| true);
    }
}

#[test]
fn leaders_stay_while_all_logs_are_equally_slow() {
    for sync_duration in [2200, 4400, 9000].map(Duration::from_millis) {
        let mut cluster = Cluster::initialize(2, Config::default());
        let election_count = cluster.sum_counter("elections_started");
        delay_syncs(&mut cluster, &ALL_NODES, Duration::from_millis(2200));
        cluster.launch_job(1, 3, "", PROGRAM_BODY);
        delay_syncs(&mut cluster, &ALL_NODES, sync_duration);
        run_with_timeout(&mut cluster, 100 * sync_duration, |cluster| cluster.sum_counter("results_committed") >= 3);
        assert_eq!(cluster.sum_counter("elections_started"), election_count, "{sync_duration:?}");
    }
}

#[test]
fn leader_is_replaced_if_only_its_log_is_slow() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let leader = cluster.find_leader(DATA_SHARD).unwrap();
    delay_syncs(&mut cluster, &[leader], Duration::from_secs(3));
    cluster.launch_job(1, 1, "", PROGRAM_BODY);
    cluster.run_until(|cluster| cluster.find_leader(DATA_SHARD).is_some_and(|id| id != leader), |_, _, _| true);
}

#[test]
fn election_finishes_whichever_logs_are_slow() {
    for sync_duration in [1200, 4400, 20_000].map(Duration::from_millis) {
        for slow_nodes in [&ALL_NODES[..], &[CANDIDATE], &[VOTER]] {
            for is_leader_resumed in [false, true] {
                println!("{sync_duration:?} on {slow_nodes:?}, is_leader_resumed: {is_leader_resumed}");
                let mut cluster = Cluster::elect_first_leader();
                let epoch = cluster.get_replica(VOTER).epoch;
                delay_syncs(&mut cluster, slow_nodes, sync_duration);
                let paused_node = cluster.get_member(FIRST_LEADER).node.take();
                cluster.run_for(Duration::from_secs(1), |_, _, _| true);
                cluster.get_member(FIRST_LEADER).node = paused_node.filter(|_| is_leader_resumed);
                cluster.run_for(Duration::from_secs(1), |_, _, _| true);
                let has_leader = |cluster: &Cluster| cluster.find_leader(ShardId::METADATA).is_some();
                run_with_timeout(&mut cluster, 12 * sync_duration, has_leader);
                let campaign_count = cluster.get_replica(VOTER).epoch.0 - epoch.0;
                assert!(campaign_count <= 5, "{campaign_count} campaigns");
            }
        }
    }
}

#[test]
fn election_follows_at_once_when_all_logs_stop_hanging() {
    let mut cluster = Cluster::elect_first_leader();
    cluster.get_member(FIRST_LEADER).node = None;
    ALL_NODES.into_iter().for_each(|id| cluster.get_member(id).is_disk_stalled = true);
    (0..6).for_each(|_| cluster.run_for(Duration::from_secs(9), |_, _, _| true));
    ALL_NODES.into_iter().for_each(|id| cluster.get_member(id).is_disk_stalled = false);
    run_with_timeout(&mut cluster, Duration::from_secs(2), |cluster| cluster.find_leader(ShardId::METADATA).is_some());
}

/// Its requests may wait for a sync before they reach the log, as those of a paced job do.
#[test]
fn leader_without_new_entries_is_replaced_if_its_log_is_stalled() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let leader = cluster.find_leader(ShardId::METADATA).unwrap();
    cluster.get_member(leader).is_disk_stalled = true;
    cluster.import_record(&cluster.find_partition(DATA_SHARD), "key", 1);
    let has_resigned = |cluster: &Cluster| cluster.get_replica(leader).leader != Some(leader);
    cluster.run_until(has_resigned, |_, _, _| true);
}
