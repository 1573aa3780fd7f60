//! Unconfirmed shards, and the client's side of `meshvm cluster accept-disks`.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::recovery_procedure::fetch_states;
use crate::{ClusterMap, NodeId, NodeRecoveryState, RecoveryTransport, Request, ShardId};

/// Why a shard does not serve after two of its replicas have restarted together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AuditState {
    /// Only the shard's leader knows more.
    AwaitingLeader,
    AwaitingShards {
        first_shard: ShardId,
        shard_count: usize,
    },
    /// The shard has lost a disk, and so has every data shard.
    AwaitingOperator,
    /// Another shard is in a later incarnation.
    AwaitingRecovery,
    /// Another shard, or a disk that was put back, has proved that this shard has lost committed entries.
    Contradicted,
    /// Two of its disks lack log positions that other nodes have seen. The lost part may belong to other shards.
    RolledBack,
}

impl fmt::Display for AuditState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = match self {
            Self::AwaitingLeader => "unconfirmed: two replicas restarted together",
            Self::AwaitingShards { first_shard, shard_count } => {
                write!(formatter, "{}, and it waits for shard {first_shard}", Self::AwaitingLeader)?;
                if *shard_count > 1 {
                    write!(formatter, " and {} more", shard_count - 1)?;
                }
                " to confirm that their disks are current"
            }
            Self::AwaitingOperator => {
                "unconfirmed: one disk is empty or old, another replica has restarted, and no shard on other disks \
                 can confirm that its disk is current; if it is, run `meshvm cluster accept-disks`, which keeps all \
                 programs; if it is an old copy, accept the loss with `meshvm cluster recover`; after a power cut, its \
                 log may be uncertain, and accepting then loses the last writes if the disk has damaged them"
            }
            Self::AwaitingRecovery => "unconfirmed: it has missed a recovery, so run `meshvm cluster recover` again",
            Self::RolledBack => {
                "unconfirmed: two of its disks are empty or have gone back in time, as other nodes show, so it may \
                 lack committed writes; put the current data directories back, or accept the loss with `meshvm cluster \
                 recover`; if this shard had no writes in that time, `meshvm cluster accept-disks --force` keeps all \
                 programs"
            }
            Self::Contradicted => {
                "other nodes prove that it has lost committed writes, because two of its disks are empty or old \
                 copies; `meshvm cluster recover` accepts the loss"
            }
        };
        formatter.write_str(text)
    }
}

/// Lets unconfirmed shards that the recipient leads serve, and its restarted replicas rejoin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskAcceptance {
    /// The process that has described the shards.
    pub boot_id: u64,
    /// Each shard with its `mark_generation`.
    pub shards: Vec<(ShardId, u32)>,
    /// Each shard with its `awaited_node`.
    pub rejoining_shards: Vec<(ShardId, NodeId)>,
}

impl DiskAcceptance {
    /// Selects the shards that only the operator can confirm and, with `is_forced`, those that wait for other shards
    /// or have two old disks. Also selects the restarted replicas that wait only for `absent_node`.
    pub fn select_shards(state: &NodeRecoveryState, is_forced: bool, absent_node: Option<NodeId>) -> Option<Self> {
        let replicas = state.replicas.iter().filter(|replica| match replica.audit {
            Some(AuditState::AwaitingShards { .. } | AuditState::RolledBack) => is_forced,
            audit => audit == Some(AuditState::AwaitingOperator),
        });
        let shards: Vec<_> = replicas.map(|replica| (replica.shard, replica.mark_generation)).collect();
        let waits = state.replicas.iter().filter_map(|replica| Some((replica.shard, replica.awaited_node?)));
        let rejoining_shards: Vec<_> = waits.filter(|&(_, node)| Some(node) == absent_node).collect();
        (shards.len() + rejoining_shards.len() > 0).then_some(Self { boot_id: state.boot_id, shards, rejoining_shards })
    }
}

#[derive(Debug, thiserror::Error)]
pub enum AcceptanceError {
    #[error("the disks of shard {0} cannot be accepted: {state}", state = AuditState::Contradicted)]
    Contradicted(ShardId),
    #[error("the disks of shard {0} are accepted only with --force: it is {state}", state = AuditState::RolledBack)]
    RolledBack(ShardId),
    #[error(
        "the log of node {node} ends in an incomplete group commit, so shard {shard} is accepted without node {absent_node} \
         only with --accept-uncertain: a power cut during a write is harmless, but if the disk has damaged that group \
         commit, only node {absent_node} may have its acknowledged writes"
    )]
    UncertainTail { shard: ShardId, node: NodeId, absent_node: NodeId },
    #[error("shard {shard} does not serve, and {cause}; `meshvm cluster status` says why")]
    Unfinished { shard: ShardId, cause: String },
}

/// Fails if a replica of `node` that waits only for `absent_node` has an uncertain tail.
fn refuse_uncertain_tails(node: NodeId, state: &NodeRecoveryState, absent_node: NodeId) -> Result<(), AcceptanceError> {
    let mut waiting_replicas = state.replicas.iter().filter(|replica| replica.awaited_node == Some(absent_node));
    let replica = waiting_replicas.find(|replica| replica.has_uncertain_tail);
    replica.map_or(Ok(()), |replica| Err(AcceptanceError::UncertainTail { shard: replica.shard, node, absent_node }))
}

/// Returns the accepted shards once every shard serves or, with `is_forced`, once no shard is unconfirmed.
pub async fn accept_disks(
    transport: &impl RecoveryTransport,
    map: &ClusterMap,
    is_forced: bool,
    absent_node: Option<NodeId>,
    accepts_uncertain_tails: bool,
) -> Result<BTreeSet<ShardId>, AcceptanceError> {
    let mut accepted_shards = BTreeSet::new();
    loop {
        let (map, states) = fetch_states(transport, map.clone()).await;
        let replicas = || states.values().flat_map(|state| &state.replicas);
        if let Some(replica) = replicas().find(|replica| replica.audit == Some(AuditState::Contradicted)) {
            return Err(AcceptanceError::Contradicted(replica.shard));
        }
        if !is_forced && let Some(replica) = replicas().find(|replica| replica.audit == Some(AuditState::RolledBack)) {
            return Err(AcceptanceError::RolledBack(replica.shard));
        }
        if let Some(absent_node) = absent_node.filter(|_| !accepts_uncertain_tails) {
            states.iter().try_for_each(|(&node, state)| refuse_uncertain_tails(node, state, absent_node))?;
        }
        let serving_shards: BTreeSet<_> =
            replicas().filter(|replica| replica.is_leader).map(|replica| replica.shard).collect();
        let awaited_shard = if is_forced && !serving_shards.is_empty() {
            replicas().find(|replica| replica.audit.is_some()).map(|replica| replica.shard)
        } else {
            map.all_shards().find(|shard| !serving_shards.contains(shard))
        };
        let rejoining_replica = replicas().find(|replica| absent_node.is_some() && replica.awaited_node == absent_node);
        let Some(shard) = awaited_shard.or(rejoining_replica.map(|replica| replica.shard)) else {
            return Ok(accepted_shards);
        };
        let mut requests = Vec::new();
        for (&node, state) in &states {
            if let Some(acceptance) = DiskAcceptance::select_shards(state, is_forced, absent_node) {
                accepted_shards.extend(acceptance.rejoining_shards.iter().map(|&(shard, _)| shard));
                accepted_shards.extend(acceptance.shards.iter().map(|&(shard, _)| shard));
                requests.push((node, Request::AcceptDisks(acceptance)));
            }
        }
        transport.call_nodes(&map, requests).await;
        transport.wait_before_retry().await.map_err(|cause| AcceptanceError::Unfinished { shard, cause })?;
    }
}
