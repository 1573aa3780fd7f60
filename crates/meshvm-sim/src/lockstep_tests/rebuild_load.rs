//! A node copies several shards at a limited rate while clients write.

use meshvm_protocol::{Record, RecordRequest, RecordResponse, ReplicaRole};

use super::catch_up::draw_text;
use super::*;
use crate::workload::encode_document;

const SHARDS: [ShardId; 3] = [ShardId(1), ShardId(2), ShardId(3)];
/// Also the bytes that the node copies per second.
const VALUE_BYTES: usize = 20_000;
const VALUE_COUNT: usize = 8;
/// A busy node gives merges little time up to this backlog, so its snapshots include replaced values.
const BUSY_MERGE_BACKLOG: usize = 2;

fn write_value(cluster: &mut Cluster, index: usize) {
    let shard = SHARDS[index % SHARDS.len()];
    let response = cluster.call_shard(shard, ShardRequest::Records(RecordRequest::OpenImport { nonce: index as _ }));
    let Response::Records(RecordResponse::ImportOpened { import_id }) = response else {
        panic!("OpenImport returned {response:?}")
    };
    let (partition, key) = (cluster.find_partition(shard), (index % VALUE_COUNT).to_string());
    let records = vec![Record { partition, key, value: encode_document(&draw_text(index, VALUE_BYTES)) }];
    let response = cluster.call_shard(
        shard,
        ShardRequest::Records(RecordRequest::Import { import_id, batch_index: 0, known_index: 0, records }),
    );
    assert!(
        matches!(response, Response::Records(RecordResponse::BatchImported { .. })),
        "Import returned {response:?}"
    );
}

/// Clients write `write_ratio` times as fast as the node copies.
fn rebuild_under_load(write_ratio: u32) {
    let config = Config {
        checkpoint_log_bytes: 50_000,
        retained_log_bytes: 1,
        snapshot_chunk_bytes: 1000,
        snapshot_bytes_per_second: (VALUE_BYTES as u64).try_into().unwrap(),
        ..Config::default()
    };
    let mut cluster = Cluster::initialize(SHARDS.len() as u32, config);
    cluster.merge_backlog_max = BUSY_MERGE_BACKLOG;
    let write_and_wait = |cluster: &mut Cluster, index| {
        let end_time = cluster.now + Duration::from_secs(1) / write_ratio;
        write_value(cluster, index);
        while cluster.now < end_time {
            cluster.step_nodes(|_, _, _| true);
            cluster.write_checkpoints(&ALL_NODES);
        }
    };
    *cluster.get_member(VOTER) = Member::default();
    cluster.run_for(Duration::from_secs(2), |_, _, _| true);
    let mut indexes = 0..;
    indexes.by_ref().take(SHARDS.len() * VALUE_COUNT).for_each(|index| write_and_wait(&mut cluster, index));
    cluster.start_node(VOTER);
    let (deadline, mut missing_shards) = (cluster.now + Duration::from_secs(60), SHARDS.to_vec());
    while !missing_shards.is_empty() {
        assert!(cluster.now < deadline, "{missing_shards:?} are not rebuilt");
        write_and_wait(&mut cluster, indexes.next().unwrap());
        missing_shards.retain(|&shard| cluster.get_shard_replica(VOTER, shard).role == ReplicaRole::Recovering);
    }
}

#[test]
fn rebuild_ends_under_writes_of_three_times_its_rate() {
    rebuild_under_load(3);
}

#[test]
fn rebuild_ends_under_writes_of_eight_times_its_rate() {
    rebuild_under_load(8);
}
