//! Requests about the membership, the tokens and the recovery of a cluster, and the responses that describe a node.

use serde::{Deserialize, Serialize};

use crate::{
    AccessRole, ClusterMap, Incarnation, Initialization, JobNumber, Member, NodeId, NodeRecoveryState, NodeState,
    NodeStatus, Receipt, RecoveryProgress, RecoveryStep, ReplicaStatus, TokenRequest, TokenTable,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClusterRequest {
    /// Metadata shard. Returns a `ClusterMap` in which the request has taken effect, and `Busy` until then.
    /// The number is the version of the client's map. If another change may have followed that version, the request may
    /// be a late copy: it changes nothing, and a client that still waits repeats it with the version of the response.
    ChangeMembership(MembershipChange, u64),
    /// Metadata shard. Returns `Tokens` in which the request has taken effect, and `Busy` until then.
    Tokens(TokenRequest),
    /// Returns `RecoveryProgress` once the shard has committed this step or a later one, and `Busy` until then.
    Recover { incarnation: Incarnation, step: RecoveryStep },
    /// The process `boot_id` lacks results of `job` that the client has read. Stalls the shard, and returns `Done`.
    ReportLostResults { job: JobNumber, boot_id: u64 },
    /// Returns `Done`, or stalls the shard and returns `EntryLost` if it has lost the entry of one of the receipts.
    VerifyReceipts(Vec<Receipt>),
    /// Metadata shard. Returns the current `ClusterMap`, in which `version` is active unless a node has joined after
    /// `last_node`. Send it only if all members up to that one have answered `PrepareVersion`.
    ActivateVersion { version: u32, last_node: NodeId },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClusterResponse {
    ClusterMap(ClusterMap),
    NodeStatus(NodeStatus),
    Tokens(TokenTable),
    Initialization(Initialization),
    RecoveryState(NodeRecoveryState),
    RecoveryProgress(RecoveryProgress),
    StoreCompacted {
        old_file_bytes: u64,
        new_file_bytes: u64,
    },
    EntryLost,
    ReplicaStatuses(Vec<ReplicaStatus>),
    /// The shards that are not led by their first replica, as far as the node knows.
    Leaders(Vec<(crate::ShardId, NodeId)>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MembershipChange {
    /// Adds a node, unless a member has its address.
    Join(Member),
    SetState(NodeId, NodeState),
}

impl MembershipChange {
    pub fn is_applied_to(&self, map: &ClusterMap) -> bool {
        match *self {
            Self::Join(ref member) => map.find_node(&member.address).is_some(),
            Self::SetState(node, state) => !map.members.contains_key(&node) || map.get_node_state(node) == state,
        }
    }
}

impl ClusterRequest {
    pub(super) fn get_required_role(&self) -> AccessRole {
        match self {
            Self::VerifyReceipts(_) => AccessRole::Reader,
            Self::ChangeMembership(..)
            | Self::Tokens(_)
            | Self::ReportLostResults { .. }
            | Self::Recover { .. }
            | Self::ActivateVersion { .. } => AccessRole::Admin,
        }
    }
}
