//! The messages between a delegate and the leader of a partition (see `placement`).

use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{Epoch, JobNumber, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use super::message::{ITEM_BYTES, PayloadId};
use super::offered_state::OfferedState;
use crate::store::KeyRange;
use crate::token::{FencingToken, LinkLocation, QueueKey, Transfer, TransferId};

/// Names the contents of one partition, uncommitted writes included. The sequences come from one counter per
/// process, because a node whose handover fails leads again in the same epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct CopyVersion {
    pub epoch: Epoch,
    pub sequence: u64,
}

/// Says which nodes should run the stops of a hot partition.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Assignment {
    /// If it is empty, each node keeps the states that it has.
    pub delegates: Vec<NodeId>,
    /// The jobs that make the partition hot. The stops of others run at the leader, between two grants.
    pub jobs: Vec<JobNumber>,
    /// Stops that write nothing run without a grant, and the others move to the leader.
    pub is_read_mostly: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CopyRequest {
    pub partition: String,
    /// The delegate has these as of `base` or later, and needs only their changes.
    pub cached_ranges: Vec<KeyRange>,
    pub base: CopyVersion,
    /// Each with the size at which the leader truncates it.
    pub missing_ranges: Vec<(KeyRange, usize)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum UpdateCause {
    /// The delegate's `ReadCopy` with this number.
    Read(u64),
    /// No other stop runs on the partition until the delegate returns the grant with this number, or it expires.
    Grant(u64),
    OutdatedBatch,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CopyUpdate {
    pub partition: String,
    pub version: CopyVersion,
    /// `writes` has every change to these after `base_sequence`, deletions included.
    pub refreshed_ranges: Vec<KeyRange>,
    pub base_sequence: u64,
    /// `writes` has every record of these.
    pub replaced_ranges: Vec<KeyRange>,
    /// By record key.
    pub writes: Bytes,
    /// The whole partition was requested, and must be read in parts instead.
    pub is_too_large: bool,
}

/// The contents on which the first stop of a batch ran.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum BatchBase {
    Version(CopyVersion),
    /// What the batch with this id left.
    Batch(u64),
}

/// Stops that a delegate has run one after the other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Batch {
    /// Unique among all batches of all nodes.
    pub id: u64,
    pub partition: String,
    pub base: BatchBase,
    pub grant: Option<u64>,
    /// The delegate keeps the grant for another batch.
    pub has_successor: bool,
    pub has_whole_copy: bool,
    pub stops: Vec<DelegatedStop>,
}

/// A stop's record, without its writes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PreparedStop {
    pub destination: ShardId,
    pub outbound: Transfer,
    pub link: Bytes,
    /// If the link is a checkpoint and the chain before it is worth collecting at once, the end of that chain.
    pub superseded_link: Option<LinkLocation>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DelegatedStop {
    pub token: FencingToken,
    pub stop: PreparedStop,
    pub writes: Bytes,
    /// The stop's share of its partition's load.
    pub cost_microseconds: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Rejection {
    /// The stop may run again on a later copy.
    Outdated,
    /// The state must move to the leader.
    Refused,
    /// The transfer is consumed, and the next one acknowledged.
    Consumed,
    /// The token's epoch has ended.
    Fenced,
}

/// The stop that consumed `inbound` is committed, and `token` is its outbound transfer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct CommittedStop {
    pub inbound: TransferId,
    pub destination: ShardId,
    pub token: FencingToken,
}

/// The delegate has the state of the transfer `id`, and will say so again after `interval`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Renewal {
    pub id: TransferId,
    pub source_epoch: Epoch,
    pub interval: Duration,
}

/// For the leader of a shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DelegateRequest {
    /// Is answered at once.
    ReadCopy(u64, CopyRequest),
    /// Adds to the delegate's earlier request, if that still waits.
    Grant(CopyRequest),
    Commit(Batch),
    Renew(Vec<Renewal>),
}

/// For the delegate on a node, about one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DelegateMessage {
    /// A broadcast, which the receiver spreads over `dimension_count` dimensions of the grid.
    Assignment {
        leader: NodeId,
        epoch: Epoch,
        queue: QueueKey,
        assignment: Assignment,
        dimension_count: u8,
    },
    /// An offer to the shard, which its sender or a relay has diverted.
    Offer(FencingToken, OfferedState),
    Update(UpdateCause, Box<CopyUpdate>),
    /// The partition has locks, so its states must move to the leader.
    GrantRefused(QueueKey),
    Rejected {
        queue: QueueKey,
        batch_id: u64,
        version: CopyVersion,
        stops: Vec<(TransferId, Rejection)>,
    },
    Committed(Vec<CommittedStop>),
    /// Another node has the states of these transfers too.
    Superseded(Vec<TransferId>),
    PayloadResponse {
        payload: PayloadId,
        data: Bytes,
    },
}

impl DelegatedStop {
    pub(crate) fn estimate_bytes(&self) -> usize {
        2 * ITEM_BYTES + self.stop.link.len() + self.writes.len()
    }
}

impl DelegateRequest {
    pub(super) fn estimate_bytes(&self) -> usize {
        match self {
            Self::ReadCopy(_, request) | Self::Grant(request) => {
                ITEM_BYTES * (request.cached_ranges.len() + request.missing_ranges.len())
            }
            Self::Commit(batch) => batch.stops.iter().map(DelegatedStop::estimate_bytes).sum(),
            Self::Renew(transfers) => size_of_val(&transfers[..]),
        }
    }

    pub(super) fn get_kind(&self) -> &'static str {
        match self {
            Self::ReadCopy(..) => "copy_request",
            Self::Grant(_) => "grant_request",
            Self::Commit(_) => "batch",
            Self::Renew(_) => "renewal",
        }
    }
}

impl DelegateMessage {
    pub(super) fn estimate_bytes(&self) -> usize {
        match self {
            Self::Offer(_, state) => state.count_bytes(),
            Self::Update(_, update) => {
                update.writes.len() + ITEM_BYTES * (update.refreshed_ranges.len() + update.replaced_ranges.len())
            }
            Self::Rejected { stops, .. } => size_of_val(&stops[..]),
            Self::Superseded(ids) => size_of_val(&ids[..]),
            Self::Committed(stops) => ITEM_BYTES * stops.len(),
            Self::PayloadResponse { data, .. } => data.len(),
            Self::Assignment { .. } | Self::GrantRefused(_) => 0,
        }
    }

    pub(super) fn get_kind(&self) -> &'static str {
        match self {
            Self::Assignment { .. } => "assignment",
            Self::Offer(..) => "offer",
            Self::Update(UpdateCause::Grant(_), _) => "grant",
            Self::Update(..) => "copy",
            Self::GrantRefused(_) | Self::Rejected { .. } | Self::Superseded(_) => "rejection",
            Self::Committed(_) => "committed",
            Self::PayloadResponse { .. } => "payload_response",
        }
    }
}
