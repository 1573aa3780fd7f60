//! The messages that spread the cluster map (see `membership`).

use meshvm_protocol::{Configuration, NodeId, RecoveryLineage, ShardId};
use serde::{Deserialize, Serialize};

use super::disk_space::SpaceReport;
use crate::state::EncodedMap;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum MembershipMessage {
    Map(EncodedMap, RecoveryLineage),
    /// Asks for a map that is later than this version.
    MapRequest(u64),
    Report(Report),
    /// The tokens or the cluster version have changed in this version, so every node should get it soon.
    MapAnnouncement(u64),
    /// A peer has reported the recipient as silent, but perhaps only their path is cut.
    ReportRequest,
    /// Asks for a `PathProbe` to this node, which has reported the recipient as silent.
    PathProbeRequest(NodeId),
    /// Takes no detour.
    PathProbe,
    /// Tells the metadata shard that the `PathProbe` of this node has reached the sender.
    PathRepaired(NodeId),
    /// From the metadata shard's leader, before it plans copies.
    SpaceRequest,
    Space(SpaceReport),
    /// Tells the metadata shard the new weights of shards that the sender leads, and whether one of those may be large.
    Outliers {
        leader_weights: Vec<(ShardId, u16)>,
        has_large_shard: bool,
    },
    Reshard(super::resharding::ReshardReport),
    /// Tells the metadata shard the sender's `Context::lost_map_version`.
    LostMap(u64),
    /// From the metadata shard's leader, before a reshard. A node whose disk is stalled does not answer.
    ReadinessRequest,
    Readiness(Box<super::resharding::NodeReadiness>),
}

/// For the leader of the metadata shard. It also shows that its sender is alive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub map_version: u64,
    /// Committed, and later than those in the map.
    pub configurations: Vec<(ShardId, Configuration)>,
    /// Silent for half the rebuild timeout.
    pub silent_nodes: Vec<NodeId>,
    /// Silent for the rebuild timeout, in a shard that the sender leads.
    pub dead_nodes: Vec<NodeId>,
    /// The sender's disk has been stalled for half the rebuild timeout.
    pub is_disk_stalled: bool,
    /// The sender's setting, if its map lists another one.
    pub failure_domain: Option<String>,
}
