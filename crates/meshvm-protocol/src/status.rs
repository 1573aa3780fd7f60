//! What a node reports about itself.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ClusterId, Epoch, Incarnation, NodeId, ShardId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub node: NodeId,
    pub replicas: Vec<ReplicaStatus>,
    /// Totals since the process started, such as `stops_committed`.
    pub counters: BTreeMap<String, u64>,
    /// Current values, such as `ghost_bytes`.
    pub gauges: BTreeMap<String, u64>,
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
    /// Random for each start of the process.
    pub boot_id: u64,
    /// The disk records, for each replica of the node, that its shard has started.
    pub is_complete: bool,
    /// The cluster has accepted a job, a record or a change of membership.
    pub has_data: bool,
}
