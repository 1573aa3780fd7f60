//! What a node reports about itself.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ClusterId, Epoch, FeedUsage, FoundingState, FullDisk, Histogram, Incarnation, NodeId, ShardId};

pub const HOT_PARTITION_COUNT_MAX: usize = 10;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub node: NodeId,
    pub replicas: Vec<ReplicaStatus>,
    /// Totals since the process started, such as `stops_committed`.
    pub counters: BTreeMap<String, u64>,
    /// Current values, such as `ghost_bytes`.
    pub gauges: BTreeMap<String, u64>,
    /// Durations since the process started, such as `commit_duration`.
    pub histograms: BTreeMap<String, Histogram>,
    /// The silent nodes among those with which this one shares a shard.
    pub unreachable_peers: Vec<NodeId>,
    /// Present while the node avoids leaderships because it is several times slower than its peers.
    pub slowness: Option<Slowness>,
    /// Present while the node has less free disk space than its reserve.
    pub full_disk: Option<FullDisk>,
    /// From the metadata shard's leader: the shards that must replace a replica, for which no node has room.
    pub shards_without_space: Vec<ShardId>,
    /// The node's `--failure-domain`, which the cluster map may not list yet.
    pub requested_failure_domain: Option<String>,
    /// Of the shards that the node leads, averaged over about 10 s.
    pub stops_per_second: f64,
    /// The partitions with the most of those stops, hottest first.
    pub hot_partitions: Vec<HotPartition>,
    /// Of the shards that the node leads.
    pub feeds: Vec<FeedUsage>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slowness {
    /// What the node has last measured, and what to check.
    pub cause: String,
    /// Otherwise the node has shown no symptom for some seconds, and waits before it leads again.
    pub is_current: bool,
}

impl std::fmt::Display for Slowness {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}: {}", if self.is_current { "slow" } else { "recently slow" }, self.cause)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HotPartition {
    pub partition: String,
    pub shard: ShardId,
    pub stops_per_second: f64,
    /// Its fraction of the stops of the node, or of the cluster in a list for the cluster.
    pub share: f64,
}

impl HotPartition {
    /// Returns the hottest partitions of all `statuses`. After a change of leader, two nodes report one partition.
    pub fn merge_statuses<'a>(statuses: impl IntoIterator<Item = &'a NodeStatus>) -> Vec<Self> {
        let (mut rates, mut total_rate) = (BTreeMap::<_, f64>::new(), 0.0);
        for status in statuses {
            total_rate += status.stops_per_second;
            for hot in &status.hot_partitions {
                *rates.entry((hot.partition.as_str(), hot.shard)).or_default() += hot.stops_per_second;
            }
        }
        Self::select_hottest(rates, total_rate)
    }

    /// `rates` has the stops per second of each partition and its shard.
    pub fn select_hottest<'a>(
        rates: impl IntoIterator<Item = ((&'a str, ShardId), f64)>,
        total_rate: f64,
    ) -> Vec<Self> {
        let mut rates = Vec::from_iter(rates);
        rates.sort_by(|(_, first), (_, second)| second.total_cmp(first));
        let hottest = rates.into_iter().take(HOT_PARTITION_COUNT_MAX).map(|((partition, shard), rate)| Self {
            partition: partition.to_owned(),
            shard,
            stops_per_second: rate,
            share: rate / total_rate,
        });
        hottest.collect()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub shard: ShardId,
    pub role: ReplicaRole,
    pub epoch: Epoch,
    pub leader: Option<NodeId>,
    pub applied_index: u64,
    /// The stops that this replica has applied since the process started.
    pub stop_count: u64,
    /// Transfers in custody that the destination has not acknowledged.
    pub outbox_length: u64,
    pub incarnation: Incarnation,
    /// Two replicas have restarted together, and neither the other shards nor the operator have confirmed the disks.
    pub is_unconfirmed: bool,
    /// Why the replica cannot take part in its shard, in words for an operator.
    pub problem: Option<String>,
}

impl ReplicaStatus {
    /// Says why the replica cannot be part of a quorum.
    pub fn describe_problem(&self) -> Option<&str> {
        self.problem.as_deref().or((self.role == ReplicaRole::Recovering).then_some("recovering"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaRole {
    /// Elected and serving.
    Leader,
    Follower,
    /// In an election, or elected and not yet serving.
    Candidate,
    /// Started, and not yet known to be caught up.
    Recovering,
}

/// What `meshvm cluster init` must know of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Initialization {
    pub cluster_id: ClusterId,
    pub founding: FoundingState,
    /// Random for each start of the process.
    pub boot_id: u64,
    /// The disk records, for each replica of the node, that its shard has started.
    pub is_complete: bool,
    /// The cluster has accepted a job, a record or a change of membership.
    pub has_data: bool,
    /// The node has moved damaged files aside, which may be the last copy of a cluster's data.
    pub has_quarantined_data: bool,
}
