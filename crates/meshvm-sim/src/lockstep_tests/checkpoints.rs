//! A checkpoint that does not finish while the log still syncs, and the checkpoints of idle nodes.

use meshvm_core::CHECKPOINT_STALL_TIMEOUT;
use meshvm_protocol::{Record, RecordRequest, RecordResponse};
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;

use super::*;
use crate::workload::encode_document;

const VALUE_BYTES: usize = 1000;

/// A cluster with an open import into its data shard.
struct ImportingCluster {
    cluster: Cluster,
    shard: ShardId,
    import_id: u128,
}

impl ImportingCluster {
    fn start() -> Self {
        let config = Config { checkpoint_log_bytes: 5 * VALUE_BYTES as u64, ..Config::default() };
        let mut cluster = Cluster::initialize(1, config);
        let shard = cluster.build_map().locate_partition("p");
        let response = cluster.call_shard(shard, ShardRequest::Records(RecordRequest::OpenImport { nonce: 0 }));
        let Response::Records(RecordResponse::ImportOpened { import_id }) = response else {
            panic!("OpenImport returned {response:?}")
        };
        cluster.responses.clear();
        Self { cluster, shard, import_id }
    }

    fn get_replica(&self, id: NodeId) -> ReplicaStatus {
        self.cluster.get_shard_replica(id, self.shard)
    }

    /// Offers a batch every 100 ms for twice `CHECKPOINT_STALL_TIMEOUT`, and returns how many were committed. Only
    /// `healthy_nodes` finish checkpoints.
    fn import_batches(&mut self, healthy_nodes: &[NodeId]) -> u64 {
        let (cluster, mut random) = (&mut self.cluster, SmallRng::seed_from_u64(1));
        let (end_time, earlier_count) = (cluster.now + 2 * CHECKPOINT_STALL_TIMEOUT, count_imported_batches(cluster));
        while cluster.now < end_time {
            if cluster.now.as_millis().is_multiple_of(100) {
                let (import_id, batch_index) = (self.import_id, count_imported_batches(cluster));
                let value = encode_document(&Alphanumeric.sample_string(&mut random, VALUE_BYTES));
                let records = vec![Record { partition: "p".into(), key: batch_index.to_string(), value }];
                let request = Request::Shard(
                    self.shard,
                    ShardRequest::Records(RecordRequest::Import {
                        import_id,
                        batch_index,
                        known_index: u64::MAX,
                        records,
                    }),
                );
                for node in ALL_NODES {
                    let id = RequestId(cluster.now.as_micros() as u64 + u64::from(node.0));
                    cluster.pass_input(node, Input::Request { id, request: request.clone() });
                }
            }
            cluster.step_nodes(|_, _, _| true);
            cluster.write_checkpoints(healthy_nodes);
        }
        count_imported_batches(cluster) - earlier_count
    }
}

fn count_imported_batches(cluster: &Cluster) -> u64 {
    cluster
        .responses
        .values()
        .filter(|&response| matches!(response, Response::Records(RecordResponse::BatchImported { .. })))
        .count() as u64
}

fn has_stalled_checkpoint(replica: &ReplicaStatus) -> bool {
    replica.problem.as_ref().is_some_and(|text| text.contains("checkpoint"))
}

#[test]
fn leader_whose_checkpoint_hangs_is_replaced_until_it_finishes() {
    let mut test = ImportingCluster::start();
    let stalled_node = test.get_replica(FIRST_LEADER).leader.unwrap();
    let healthy_nodes: Vec<_> = ALL_NODES.into_iter().filter(|&id| id != stalled_node).collect();
    test.import_batches(&healthy_nodes);

    let (epoch, log_end) = (test.get_replica(stalled_node).epoch, test.cluster.get_member(stalled_node).disk.end());
    assert_eq!(test.import_batches(&healthy_nodes), 200);
    let replica = test.get_replica(stalled_node);
    assert!(has_stalled_checkpoint(&replica) && replica.epoch == epoch, "{replica:?}");
    assert!(test.cluster.get_member(stalled_node).disk.end() < log_end + 5 * VALUE_BYTES as u64);

    test.import_batches(&ALL_NODES);
    let replica = test.get_replica(stalled_node);
    assert_eq!((replica.leader, replica.problem), (Some(stalled_node), None));
}

#[test]
fn leader_stays_while_the_checkpoints_of_all_replicas_hang() {
    let mut test = ImportingCluster::start();
    let leader = test.get_replica(FIRST_LEADER).leader.unwrap();
    test.import_batches(&[]);
    let replica = test.get_replica(leader);
    assert!(has_stalled_checkpoint(&replica) && replica.leader == Some(leader), "{replica:?}");
}

#[test]
fn each_idle_node_stores_its_deletions_in_one_checkpoint() {
    let mut cluster = Cluster::initialize(2, Config::default());
    cluster.run_stop("for index in range(100): put(str(index), index)");
    cluster.force_checkpoints();
    let count_idle_checkpoints = |cluster: &mut Cluster| {
        let get_counts = |cluster: &mut Cluster| {
            ALL_NODES
                .map(|id| cluster.get_member(id).node.as_ref().unwrap().get_status().counters["checkpoints_written"])
        };
        let earlier_counts = get_counts(cluster);
        // A node is idle after 30 s.
        for _ in 0..7 {
            cluster.run_for(Duration::from_secs(5), |_, _, _| true);
            cluster.write_checkpoints(&ALL_NODES);
        }
        let counts = get_counts(cluster);
        [0, 1, 2].map(|index| counts[index] - earlier_counts[index])
    };
    cluster.run_stop("for index in range(100): delete(str(index))");
    assert_eq!(count_idle_checkpoints(&mut cluster), [1; 3]);
    assert_eq!(count_idle_checkpoints(&mut cluster), [0; 3]);
}
