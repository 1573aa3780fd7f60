//! Unconfirmed shards, and the client's side of `meshvm cluster accept-disks`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::recovery_procedure::fetch_states;
use crate::{ClusterMap, NodeId, NodeRecoveryState, RecoveryTransport, ReplicaRecoveryState, Request, ShardId};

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

/// A replica's promise to exchange Raft messages only with `holder`, which lets it restart beside a dead node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinState {
    pub id: u64,
    pub holder: NodeId,
    /// That node now runs on another machine, so it cannot confirm that the earlier process has dropped the pin.
    pub is_holder_displaced: bool,
}

/// What the operator states.
#[derive(Clone, Debug, Default)]
pub struct AcceptanceOptions {
    /// Also accepts the shards that wait for other shards or have two old disks.
    pub is_forced: bool,
    /// Their processes have ended, and the disks of their peers are no old copies.
    pub absent_nodes: BTreeSet<NodeId>,
    pub accepts_uncertain_tails: bool,
}

impl AcceptanceOptions {
    fn permits_rejoin(&self, replica: &ReplicaRecoveryState) -> bool {
        !replica.awaited_nodes.is_empty() && replica.awaited_nodes.iter().all(|node| self.absent_nodes.contains(node))
    }

    fn select_pin(&self, replica: &ReplicaRecoveryState) -> Option<PinState> {
        replica.pin.filter(|pin| pin.is_holder_displaced || self.absent_nodes.contains(&pin.holder))
    }
}

/// Lets unconfirmed shards that the recipient leads serve, and its restarted or pinned replicas go on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskAcceptance {
    /// The process that has described the shards.
    pub boot_id: u64,
    /// Each shard with its `mark_generation`.
    pub shards: Vec<(ShardId, u32)>,
    /// Each shard with its `awaited_nodes`.
    pub rejoining_shards: Vec<(ShardId, Vec<NodeId>)>,
    /// Without this, the node refuses the request if one of `rejoining_shards` has an uncertain tail.
    pub accepts_uncertain_tails: bool,
    /// Each shard with the id of a pin whose holding process has ended.
    pub pins: Vec<(ShardId, u64)>,
}

impl DiskAcceptance {
    /// Selects the shards that only the operator can confirm, the pins whose holder is displaced, and what `options` add.
    pub fn select_shards(state: &NodeRecoveryState, options: &AcceptanceOptions) -> Option<Self> {
        let unconfirmed_replicas = state.replicas.iter().filter(|replica| match replica.audit {
            Some(AuditState::AwaitingShards { .. } | AuditState::RolledBack) => options.is_forced,
            audit => audit == Some(AuditState::AwaitingOperator),
        });
        let rejoining_replicas = state.replicas.iter().filter(|replica| options.permits_rejoin(replica));
        let pins = state.replicas.iter().filter_map(|replica| Some((replica.shard, options.select_pin(replica)?.id)));
        let acceptance = Self {
            boot_id: state.boot_id,
            shards: unconfirmed_replicas.map(|replica| (replica.shard, replica.mark_generation)).collect(),
            rejoining_shards: rejoining_replicas
                .map(|replica| (replica.shard, replica.awaited_nodes.clone()))
                .collect(),
            accepts_uncertain_tails: options.accepts_uncertain_tails,
            pins: pins.collect(),
        };
        (acceptance.iter_shards().count() > 0).then_some(acceptance)
    }

    fn iter_shards(&self) -> impl Iterator<Item = ShardId> {
        (self.shards.iter().map(|&(shard, _)| shard))
            .chain(self.rejoining_shards.iter().map(|&(shard, _)| shard))
            .chain(self.pins.iter().map(|&(shard, _)| shard))
    }
}

#[derive(Debug, thiserror::Error)]
pub enum AcceptanceError {
    #[error("the disks of shard {0} cannot be accepted: {state}", state = AuditState::Contradicted)]
    Contradicted(ShardId),
    #[error("the disks of shard {0} are accepted only with --force: it is {state}", state = AuditState::RolledBack)]
    RolledBack(ShardId),
    #[error(
        "the log of node {node} ends in an incomplete group commit, so shard {shard} is accepted without {nodes} only with \
         --accept-uncertain: a power cut during a write is harmless, but if the disk has damaged that group commit, only \
         {nodes} may have its acknowledged writes",
        nodes = Vec::from_iter(absent_nodes.iter().map(|node| format!("node {node}"))).join(" and ")
    )]
    UncertainTail { shard: ShardId, node: NodeId, absent_nodes: Vec<NodeId> },
    #[error("node {holder} answers, so its process has not ended, and shard {shard} keeps its pin to that node")]
    RunningHolder { shard: ShardId, holder: NodeId },
    #[error("shard {shard} does not serve, and {cause}; `meshvm cluster status` says why")]
    Unfinished { shard: ShardId, cause: String },
}

/// Fails if `states` contradict `options`, or need more of them, so that no node accepts anything.
fn check_states(
    states: &BTreeMap<NodeId, NodeRecoveryState>,
    options: &AcceptanceOptions,
) -> Result<(), AcceptanceError> {
    let replicas =
        || states.iter().flat_map(|(&node, state)| state.replicas.iter().map(move |replica| (node, replica)));
    let find_shard =
        |audit| replicas().find(|(_, replica)| replica.audit == Some(audit)).map(|(_, replica)| replica.shard);
    if let Some(shard) = find_shard(AuditState::Contradicted) {
        return Err(AcceptanceError::Contradicted(shard));
    }
    if let Some(shard) = find_shard(AuditState::RolledBack).filter(|_| !options.is_forced) {
        return Err(AcceptanceError::RolledBack(shard));
    }
    for (node, replica @ &ReplicaRecoveryState { shard, .. }) in replicas() {
        if replica.has_uncertain_tail && !options.accepts_uncertain_tails && options.permits_rejoin(replica) {
            return Err(AcceptanceError::UncertainTail { shard, node, absent_nodes: replica.awaited_nodes.clone() });
        }
        if let Some(PinState { holder, is_holder_displaced: false, .. }) = options.select_pin(replica)
            && states.contains_key(&holder)
        {
            return Err(AcceptanceError::RunningHolder { shard, holder });
        }
    }
    Ok(())
}

/// Returns the accepted shards once every shard serves or, with `options.is_forced`, once no shard is unconfirmed.
pub async fn accept_disks(
    transport: &impl RecoveryTransport,
    map: &ClusterMap,
    options: &AcceptanceOptions,
) -> Result<BTreeSet<ShardId>, AcceptanceError> {
    let mut accepted_shards = BTreeSet::new();
    loop {
        let (map, states) = fetch_states(transport, map.clone()).await;
        check_states(&states, options)?;
        let replicas = || states.values().flat_map(|state| &state.replicas);
        let serving_shards: BTreeSet<_> =
            replicas().filter(|replica| replica.is_leader).map(|replica| replica.shard).collect();
        let awaited_shard = if options.is_forced && !serving_shards.is_empty() {
            replicas().find(|replica| replica.audit.is_some()).map(|replica| replica.shard)
        } else {
            map.all_shards().find(|shard| !serving_shards.contains(shard))
        };
        let waiting_replica =
            replicas().find(|replica| options.permits_rejoin(replica) || options.select_pin(replica).is_some());
        let Some(shard) = awaited_shard.or(waiting_replica.map(|replica| replica.shard)) else {
            return Ok(accepted_shards);
        };
        let mut requests = Vec::new();
        for (&node, state) in &states {
            if let Some(acceptance) = DiskAcceptance::select_shards(state, options) {
                accepted_shards.extend(acceptance.iter_shards());
                requests.push((node, Request::AcceptDisks(acceptance)));
            }
        }
        transport.call_nodes(&map, requests).await;
        transport.wait_before_retry().await.map_err(|cause| AcceptanceError::Unfinished { shard, cause })?;
    }
}
