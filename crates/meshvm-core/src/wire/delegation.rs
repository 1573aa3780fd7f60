//! The messages between a delegate and the leader of a partition (see `placement`).

use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{Epoch, JobNumber, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use super::message::{ITEM_BYTES, PayloadId};
use super::offered_state::OfferedState;
use crate::store::{Key, KeyRange};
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
    /// The jobs that make the partition hot. The stops of others run at the leader, between two grants.
    pub jobs: Vec<JobNumber>,
    /// Empty if the partition is cached.
    pub delegates: Vec<NodeId>,
    /// If present, few stops write, so every node caches the partition: whole up to this size, and else by keys and ranges.
    pub cache_bytes_max: Option<usize>,
}

impl Assignment {
    pub(crate) fn is_cached(&self) -> bool {
        self.cache_bytes_max.is_some()
    }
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
    pub grant: u64,
    /// The delegate keeps the grant for another batch.
    pub has_successor: bool,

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

/// Names one request of a cache.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct CacheReader {
    pub node: NodeId,
    /// The sequences of an earlier process say nothing about the order of this one's events.
    pub boot_id: u64,
    pub sequence: u64,
}

/// Stops of one job on one partition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct JobLoad {
    pub job: JobNumber,
    pub stop_count: u32,
    pub cost_microseconds: u32,
}

/// Asks for the present contents of a cached partition. Relays merge the requests that need only its changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RefreshRequest {
    pub readers: Vec<CacheReader>,
    pub copy: CopyRequest,
    /// The highest cut clock of the stops that precede the reads.
    pub clock: u32,
    /// The stops that the readers have run since their last requests.
    pub loads: Vec<JobLoad>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RefreshResponse {
    pub readers: Vec<CacheReader>,
    pub queue: QueueKey,
    /// What the partition had when the request arrived, which is committed by now. `None` if it had locks.
    pub update: Option<CopyUpdate>,
    /// The shard's cut clock at that time.
    pub clock: u32,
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
    Refresh(RefreshRequest),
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
    /// The receiver passes it on to the other readers.
    Refreshed(Box<RefreshResponse>),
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

impl CopyRequest {
    pub(crate) fn measure_range(range: &KeyRange) -> usize {
        let heap_keys = [&range.start, &range.end].into_iter().filter(|key| key.spilled());
        size_of::<KeyRange>() + heap_keys.map(Key::len).sum::<usize>()
    }

    pub(crate) fn estimate_bytes(&self) -> usize {
        self.cached_ranges
            .iter()
            .chain(self.missing_ranges.iter().map(|(range, _)| range))
            .map(Self::measure_range)
            .sum()
    }
}

impl CopyUpdate {
    fn estimate_bytes(&self) -> usize {
        self.writes.len()
            + self.refreshed_ranges.iter().chain(&self.replaced_ranges).map(CopyRequest::measure_range).sum::<usize>()
    }
}

impl DelegatedStop {
    pub(crate) fn estimate_bytes(&self) -> usize {
        2 * ITEM_BYTES + self.stop.link.len() + self.writes.len()
    }
}

impl DelegateRequest {
    pub(super) fn estimate_bytes(&self) -> usize {
        match self {
            Self::ReadCopy(_, request) | Self::Grant(request) => request.estimate_bytes(),
            Self::Refresh(request) => request.copy.estimate_bytes() + size_of_val(&request.readers[..]),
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
            Self::Refresh(_) => "refresh_request",
        }
    }
}

impl DelegateMessage {
    pub(super) fn estimate_bytes(&self) -> usize {
        match self {
            Self::Offer(_, state) => state.count_bytes(),
            Self::Update(_, update) => update.estimate_bytes(),
            Self::Refreshed(response) => {
                response.update.as_ref().map_or(0, CopyUpdate::estimate_bytes) + size_of_val(&response.readers[..])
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
            Self::Refreshed(_) => "refresh",
            Self::GrantRefused(_) | Self::Rejected { .. } | Self::Superseded(_) => "rejection",
            Self::Committed(_) => "committed",
            Self::PayloadResponse { .. } => "payload_response",
        }
    }
}
