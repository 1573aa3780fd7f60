//! A node returns empty, and its snapshots take long.

use std::rc::Rc;

use meshvm_protocol::ReplicaRole;

use super::catch_up::{SHARD, SlowLink, draw_text};
use super::*;

const VALUE_BYTES: usize = 20_000;
const VALUE_COUNT: usize = 3;
const REBUILD_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the cluster and the wiped node, whose peers have no old entries. Its files fill `VALUE_COUNT` chunks of
/// `VALUE_BYTES`, and a small chunk follows them.
fn wipe_follower(config: Config) -> (Cluster, NodeId) {
    let config =
        Config { checkpoint_log_bytes: 10_000, retained_log_bytes: 1, snapshot_chunk_bytes: VALUE_BYTES, ..config };
    let mut cluster = Cluster::initialize(1, config);
    cluster.import_texts((0..VALUE_COUNT).map(|index| vec![(index, draw_text(index, VALUE_BYTES))]));
    let receiver = cluster.find_follower();
    *cluster.get_member(receiver) = Member::default();
    cluster.start_node(receiver);
    (cluster, receiver)
}

/// Calls `step_nodes` until `receiver` has caught up.
#[track_caller]
fn complete_rebuild(cluster: &mut Cluster, receiver: NodeId, mut step_nodes: impl FnMut(&mut Cluster)) {
    let deadline = cluster.now + REBUILD_TIMEOUT;
    while cluster.get_shard_replica(receiver, SHARD).role != ReplicaRole::Follower {
        assert!(cluster.now < deadline, "the rebuild has not ended after {REBUILD_TIMEOUT:?}");
        step_nodes(cluster);
        cluster.write_checkpoints(&ALL_NODES);
    }
}

#[test]
fn slow_link_carries_each_chunk_once() {
    const TIME_PER_BYTE: Duration = Duration::from_micros(600);
    let (mut cluster, receiver) = wipe_follower(Config::default());
    let mut link = SlowLink::new(receiver, Lane::Transfer, TIME_PER_BYTE);
    complete_rebuild(&mut cluster, receiver, |cluster| link.step_nodes(cluster));
    assert_eq!(link.count_values(VALUE_BYTES), VALUE_COUNT);
}

#[test]
fn only_a_lost_chunk_is_sent_again() {
    const LOST_COUNT: usize = 8;
    let (mut cluster, receiver) = wipe_follower(Config::default());
    let chunk_count = std::cell::Cell::new(0);
    complete_rebuild(&mut cluster, receiver, |cluster| {
        cluster.step_nodes(|_, _, message| {
            message.estimate_bytes() < VALUE_BYTES
                || !(1..=LOST_COUNT).contains(&chunk_count.replace(chunk_count.get() + 1))
        })
    });
    assert_eq!(chunk_count.get(), VALUE_COUNT + LOST_COUNT);
}

#[test]
fn upload_outlasts_the_pauses_of_a_low_rate() {
    let snapshot_bytes_per_second = (VALUE_BYTES as u64 / 12).try_into().unwrap();
    let (mut cluster, receiver) = wipe_follower(Config { snapshot_bytes_per_second, ..Config::default() });
    complete_rebuild(&mut cluster, receiver, |cluster| cluster.step_nodes(|_, _, _| true));
}

#[test]
fn source_keeps_the_log_but_not_the_store_until_the_snapshot_is_durable() {
    assert_eq!(count_repeated_snapshots(2, 11_000, 16), 0);
}

#[test]
fn snapshot_of_each_shard_is_repeated_once_if_the_log_exceeds_its_limit_before_it_is_durable() {
    assert_eq!(count_repeated_snapshots(4, VALUE_BYTES, 5), 2);
}

/// Imports `import_count` values while the receiver's checkpoint is stalled, and then completes the rebuild.
fn count_repeated_snapshots(import_count: usize, value_bytes: usize, interval_seconds: u64) -> u64 {
    let (mut cluster, receiver) = wipe_follower(Config::default());
    cluster.get_member(receiver).is_checkpoint_stalled = true;
    cluster.run_for(Duration::from_secs(4), |_, _, _| true);
    let (source, installed_count) = (cluster.find_leader(SHARD).unwrap(), cluster.sum_counter("snapshots_installed"));
    assert!(cluster.get_shard_replica(receiver, SHARD).applied_index > 0);

    // Each view of the store refers to the disk, and holds a reader of LMDB in a real node.
    let reference_count = Rc::strong_count(&cluster.get_member(source).disk.0);
    for index in 0..import_count {
        cluster.import_texts([vec![(index, draw_text(index, value_bytes))]]);
        assert_eq!(Rc::strong_count(&cluster.get_member(source).disk.0), reference_count);
        (0..interval_seconds).for_each(|_| cluster.run_for(Duration::from_secs(1), |_, _, _| true));
    }
    cluster.get_member(receiver).is_checkpoint_stalled = false;
    complete_rebuild(&mut cluster, receiver, |cluster| cluster.step_nodes(|_, _, _| true));
    cluster.run_for(Duration::from_secs(2), |_, _, _| true);
    cluster.sum_counter("snapshots_installed") - installed_count
}

#[test]
fn another_leader_replaces_a_source_that_stops_receiving() {
    let (mut cluster, receiver) = wipe_follower(Config::default());
    let (source, has_chunk) = (cluster.find_leader(SHARD).unwrap(), std::cell::Cell::new(false));
    let start_time = cluster.now;
    complete_rebuild(&mut cluster, receiver, |cluster| {
        cluster.step_nodes(|_, recipient, message| {
            has_chunk.set(has_chunk.get() || message.estimate_bytes() >= VALUE_BYTES);
            recipient != source || !has_chunk.get()
        })
    });
    assert!(cluster.now - start_time < Duration::from_secs(15));
}

#[test]
fn receiver_whose_checkpoint_hangs_does_not_retain_the_log_of_its_source() {
    let (mut cluster, receiver) = wipe_follower(Config::default());
    cluster.get_member(receiver).is_checkpoint_stalled = true;
    (0..2).for_each(|_| cluster.run_for(Duration::from_secs(8), |_, _, _| true));
    cluster.import_texts((0..20).map(|index| vec![(0, draw_text(index, VALUE_BYTES))]));
    let source = cluster.find_leader(SHARD).unwrap();
    let byte_count = cluster.get_member(source).disk.count_log_bytes();
    assert!(byte_count < 5 * VALUE_BYTES, "the log has {byte_count} bytes");

    cluster.get_member(receiver).is_checkpoint_stalled = false;
    complete_rebuild(&mut cluster, receiver, |cluster| cluster.step_nodes(|_, _, _| true));
}

#[test]
fn source_releases_the_log_that_the_receiver_has_acknowledged() {
    let (mut cluster, receiver) = wipe_follower(Config::default());
    complete_rebuild(&mut cluster, receiver, |cluster| cluster.step_nodes(|_, _, _| true));
    let source = cluster.find_leader(SHARD).unwrap();
    cluster.import_texts((0..20).map(|index| vec![(0, draw_text(index, VALUE_BYTES))]));
    let byte_count = cluster.get_member(source).disk.count_log_bytes();
    assert!(byte_count < 5 * VALUE_BYTES, "the log has {byte_count} bytes");
}

#[test]
fn receiver_that_is_far_slower_than_the_writes_does_not_retain_the_log_of_its_source() {
    let snapshot_bytes_per_second = (VALUE_BYTES as u64 / 12).try_into().unwrap();
    let (mut cluster, receiver) = wipe_follower(Config { snapshot_bytes_per_second, ..Config::default() });
    (0..2).for_each(|_| cluster.run_for(Duration::from_secs(8), |_, _, _| true));
    cluster.import_texts((0..20).map(|index| vec![(0, draw_text(index, VALUE_BYTES))]));
    let source = cluster.find_leader(SHARD).unwrap();
    let byte_count = cluster.get_member(source).disk.count_log_bytes();
    assert!(byte_count < 5 * VALUE_BYTES, "the log has {byte_count} bytes");
    complete_rebuild(&mut cluster, receiver, |cluster| cluster.step_nodes(|_, _, _| true));
}
