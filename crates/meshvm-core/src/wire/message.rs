//! Messages between nodes.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{Epoch, FoundingId, JobNumber, NodeId, RecoveryHistory, ShardId};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::audit::{AuditResponse, OvertakenTransfer};
use super::delegation::{DelegateMessage, DelegateRequest, UpdateCause};
use super::disk_space::SpaceEstimate;
use super::gateway::GatewayMessage;
use super::health::HealthReport;
use super::membership::MembershipMessage;
use super::offered_state::OfferedState;
use super::process::{AdmissionMessage, FoundingRefusal, ProcessId};
use super::raft::{Mark, RaftMessage, RejoinAnswer, RejoinQuery, SnapshotMessage};
use super::run_ahead::RunAheadMessage;
use super::watermark::{DiskEvidence, Watermark, WatermarkQuery};
use crate::state::EntryId;
use crate::store::LinkId;
use crate::token::{AttemptId, FencingToken, InputHash, ProgramKey, QueueKey, TransferId};

/// A generous size for the fixed fields of one item of a message.
pub(super) const ITEM_BYTES: usize = 64;
/// An idle node sends one of this many heartbeats.
pub(crate) const IDLE_HEARTBEAT_PERIOD: u32 = 3;
/// A leader whose core's thread or log makes no progress for this long is replaced, although its process runs.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The connection that a message takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Heartbeats, Raft and cluster maps, which must not wait behind program state.
    Consensus,
    Transfer,
    /// Served by a thread of its own, which sends while the core's thread is late.
    Keepalive,
    /// MTU probes, health reports, and the acknowledgements and resignations for a peer whose `Consensus` lane has a backlog of entries.
    Bypass,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerMessage {
    pub(crate) body: Body,
    /// `None` if the two ends of the connection are the message's source and destination.
    pub(crate) relay: Option<RelayHeader>,
    /// Of the sending end of the connection. `None` in a keepalive, and if that node is empty and has heard no other.
    pub(crate) founding: Option<FoundingId>,
    /// The one that is active as far as the sending end knows, or 0 in a keepalive (see `membership::versions`).
    pub cluster_version: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RelayHeader {
    pub source: NodeId,
    pub destination: NodeId,
    /// The nodes that have received the message.
    pub relay_count: u8,
}

impl From<Body> for PeerMessage {
    fn from(body: Body) -> Self {
        Self { body, relay: None, founding: None, cluster_version: 0 }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// Everything for the Raft groups that two nodes share.
    Consensus {
        process: ProcessId,
        /// The process of the recipient that the sender has admitted.
        recipient: ProcessId,
        map_version: u64,
        recovery_history: RecoveryHistory,
        /// The sender is shutting down, and takes no leadership.
        is_stopping: bool,
        /// The sender may skip its next heartbeats.
        is_idle: bool,
        /// See `flow::CheckpointLag`.
        is_lagging: bool,
        /// Only with heartbeats.
        watermark: Option<Watermark>,
        /// The watermarks of the sender's other peers, with one heartbeat per second.
        relayed_watermarks: Vec<(NodeId, Watermark)>,
        disk_evidence: Option<Box<DiskEvidence>>,
        /// Selects `Lane::Bypass` at the sender.
        #[serde(skip)]
        bypasses_entries: bool,
        messages: Vec<(ShardId, GroupMessage)>,
    },
    /// The sender's process runs, but its next `Consensus` message is late.
    Keepalive,
    /// Tests one link, so neither is relayed. It carries the clock of the grid's schedule.
    Ping(Duration),
    /// With the sender's average time for a round trip to a neighbour, and for the wait of a run ahead after it.
    Pong {
        mean_delay_ms: u16,
    },
    /// For the leader of a shard.
    Custody(ShardId, CustodyMessage),
    /// Any replica of `shard` answers the leader of `reply_to`, or else the sender's delegate, if it has the payload.
    PayloadRequest {
        shard: ShardId,
        reply_to: Option<ShardId>,
        payload: PayloadId,
    },
    /// From a receiver to a custodian node: committed transfers, and queues that have no room for more states.
    Receipts {
        acknowledgements: Vec<Acknowledgement>,
        congested_queues: Vec<QueueKey>,
    },
    /// To the node that offered the transfer `id`: `destination` has room for its state now.
    StateRequest {
        destination: ShardId,
        id: TransferId,
        is_forwarded: bool,
        /// For a delegate: the stop that has produced `id`, whose confirmation it may have missed.
        committed_stop: Option<Box<super::CommittedStop>>,
    },
    Delegate(ShardId, DelegateMessage),
    /// For each home shard, any replica answers with the serials of the programs that have their result.
    FindFinished(Vec<ShardId>),
    Finished(Vec<(ShardId, RangeSet<u64>)>),
    FindLeader(ShardId),
    /// A broadcast of a new leader, which the receiver spreads over `dimension_count` dimensions of the grid.
    Elected {
        shard: ShardId,
        epoch: Epoch,
        leader: NodeId,
        dimension_count: u8,
    },
    /// Answers `FindLeader`, a misdirected message or a fenced offer.
    Redirect {
        shard: ShardId,
        epoch: Epoch,
        leader: Option<NodeId>,
    },
    Snapshot(ShardId, SnapshotMessage),
    Membership(MembershipMessage),
    /// Any node answers with what some of its replicas, from `first_witness` on, know about the sorted `shards`.
    AuditRequest {
        nonce: u64,
        shards: Vec<ShardId>,
        /// In which the sender leads `shards`. A node of cluster version 4 sends `None` for its replica of a stalled shard.
        epochs: Vec<Option<Epoch>>,
        first_witness: ShardId,
    },
    AuditResponse(AuditResponse),
    WatermarkQuery(WatermarkQuery),
    WatermarkAnswer {
        query: WatermarkQuery,
        is_rolled_back: bool,
    },
    Gateway(GatewayMessage),
    RunAhead(RunAheadMessage),
    Admission(AdmissionMessage),
    FoundingRefusal(FoundingRefusal),
    /// From a former peer: the recipient's entry in its table (see `node::admission`).
    KnownProcess(ProcessId),
    /// See `node::mtu_check`.
    MtuProbe {
        is_answer: bool,
        padding: Bytes,
    },
    /// To the neighbours in the grid: the sender is slow or stopping, and should get only its own messages.
    RelayWithdrawal,
    /// To the neighbours in the grid: the sender has lost its channel to this node, and the messages on it.
    PathLoss(NodeId),
    /// The recipient answers a query with its own report.
    Health {
        report: HealthReport,
        is_query: bool,
    },
    /// To the peers, while the sender is short of disk space, and once afterwards.
    DiskSpace(SpaceEstimate),
    /// A broadcast like `Elected`: the calls of `job` wait too long (see `flow::CallAdmission`).
    DelayedJob {
        job: JobNumber,
        dimension_count: u8,
    },
    /// Answers a message with an earlier cluster version.
    VersionNotice,
    /// Replaces `AuditResponse` from cluster version 5 on. It lists all overtaken transfers of the witnesses.
    AuditResponseWithGaps(AuditResponse, BTreeSet<OvertakenTransfer>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum GroupMessage {
    Raft(RaftMessage, Mark),
    /// Only a leader sends `committed`, and only a serving one a `replicated_index` above 1.
    Heartbeat {
        epoch: Epoch,
        committed: Option<EntryId>,
        replicated_index: u64,
        mark: Mark,
    },
    RejoinQuery(Box<RejoinQuery>),
    RejoinAnswer(Box<RejoinAnswer>),
    /// The leader no longer has the entries up to `compacted`, and the follower may need them.
    SnapshotOffer {
        epoch: Epoch,
        compacted: EntryId,
    },
    Pin(Box<super::PinMessage>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum CustodyMessage {
    /// With `may_divert`, a relay may give the offer to a delegate instead.
    Offer {
        token: FencingToken,
        state: OfferedState,
        may_divert: bool,
    },
    /// A state that is not committed yet, from which the receiver learns what to request of its input. Its offer is
    /// a `Probe`.
    Preview {
        program: ProgramKey,
        input_hash: InputHash,
        state: OfferedState,
    },
    /// Offers without state, all from one source shard and epoch.
    Probe(Vec<FencingToken>),
    Delegation(Box<DelegateRequest>),
    PayloadResponse {
        payload: PayloadId,
        data: Bytes,
    },
    /// A later checkpoint is committed, so this link and its predecessors are garbage.
    DropLink(LinkId),
    /// To a home: `reply_to` is waiting for `attempt`, or has it waiting. With `wounds`, the attempt must not commit.
    AttemptQuery {
        attempt: AttemptId,
        wounds: bool,
        /// The youngest in the conflict. The home's later programs are younger, even if its node has just started.
        priority: u64,
        reply_to: ShardId,
    },
    /// The home has committed that the attempt will abort.
    AttemptAborted(AttemptId),
    /// To a home: clients' reads at `reply_to` wait for the attempt, in case it has committed.
    CommitQuery {
        query: CommitQuery,
        reply_to: ShardId,
    },
    /// The attempt had not committed when the query arrived, as a quorum has confirmed.
    NotCommitted(CommitQuery),
    /// To a home: a stop of the job has waited too long for its turn or for a lock.
    DelayedStop(JobNumber),
}

/// The start and end offsets of a part of an input; `None` is the whole input.
pub(crate) type InputRange = Option<(u32, u32)>;

/// Names committed data that another shard may read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum PayloadId {
    /// A link id is unique only within its shard.
    Link(ShardId, LinkId),
    LaunchInput {
        home: ShardId,
        serial: u64,
    },
    /// Unpacked.
    InputPart {
        home: ShardId,
        serial: u64,
        range: InputRange,
        input_hash: Option<InputHash>,
    },
    JobDefinition(JobNumber),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct CommitQuery {
    pub attempt: AttemptId,
    /// The answer applies to the reads of the leader of `epoch` up to this serial, which arrived before the query.
    pub read_serial: u64,
    pub epoch: Epoch,
}

/// `destination` has committed the transfer `id`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Acknowledgement {
    pub destination: ShardId,
    pub id: TransferId,
}

impl GroupMessage {
    pub(crate) fn estimate_bytes(&self) -> usize {
        ITEM_BYTES + if let Self::Raft(message, _) = self { message.entry_bytes() } else { 0 }
    }
}

impl CustodyMessage {
    pub(crate) fn estimate_bytes(&self) -> usize {
        match self {
            Self::Offer { state, .. } => state.count_bytes(),
            Self::Preview { state, .. } => state.count_bytes(),
            Self::Probe(tokens) => tokens.len() * ITEM_BYTES,
            Self::PayloadResponse { data, .. } => data.len(),
            Self::Delegation(request) => request.estimate_bytes(),
            _ => 0,
        }
    }
}

impl Body {
    pub(crate) fn get_lane(&self) -> Lane {
        match self {
            Body::Consensus { bypasses_entries: true, .. }
            | Body::MtuProbe { .. }
            | Body::Health { .. }
            | Body::VersionNotice
            | Body::DiskSpace(_) => Lane::Bypass,
            Body::Consensus { .. }
            | Body::Admission(_)
            | Body::FoundingRefusal(_)
            | Body::Membership(MembershipMessage::Map(..)) => Lane::Consensus,
            Body::Keepalive => Lane::Keepalive,
            _ => Lane::Transfer,
        }
    }

    pub(crate) fn estimate_bytes(&self) -> usize {
        ITEM_BYTES
            + match self {
                Body::Consensus { messages, .. } => messages.iter().map(|(_, message)| message.estimate_bytes()).sum(),
                Body::Custody(_, message) => message.estimate_bytes(),
                Body::Receipts { acknowledgements, .. } => size_of_val(&acknowledgements[..]),
                Body::Delegate(_, message) => message.estimate_bytes(),
                Body::Membership(MembershipMessage::Map(map, _)) => map.data.len(),
                Body::Snapshot(_, SnapshotMessage::Chunk(chunk)) => chunk.estimate_bytes(),
                Body::Gateway(message) => message.estimate_bytes(),
                Body::RunAhead(message) => message.estimate_bytes(),
                Body::MtuProbe { padding, .. } => padding.len(),
                Body::AuditResponse(response) => response.estimate_bytes(),
                Body::AuditResponseWithGaps(response, overtaken) => {
                    response.estimate_bytes() + overtaken.len() * size_of::<OvertakenTransfer>()
                }
                _ => 0,
            }
    }
}

impl PeerMessage {
    /// Returns a message of the transfer lane that carries `data`, for the tests of a driver.
    #[doc(hidden)]
    pub fn wrap_test_data(data: Bytes) -> Self {
        let payload = PayloadId::JobDefinition(JobNumber::default());
        Body::Custody(ShardId::METADATA, CustodyMessage::PayloadResponse { payload, data }).into()
    }

    /// Gives a delayed consensus message the process ids of `current`, for the tests of the guards behind that check.
    #[doc(hidden)]
    pub fn copy_process_ids(&mut self, current: &Self) {
        if let Body::Consensus { process, recipient, .. } = &mut self.body
            && let Body::Consensus { process: current_process, recipient: current_recipient, .. } = current.body
        {
            (*process, *recipient) = (current_process, current_recipient);
        }
    }

    /// Whether the driver must send the message on each of its connections to the node, which may have two processes.
    pub fn is_for_every_process(&self) -> bool {
        matches!(self.body, Body::Admission(AdmissionMessage::Refusal { .. }))
    }

    /// Returns the message that a driver repeats while the next heartbeat is late, for up to [`STALL_TIMEOUT`].
    pub fn create_keepalive() -> Self {
        Body::Keepalive.into()
    }

    /// For a message of the Raft groups, returns the heartbeat intervals within which its receiver expects the next.
    pub fn count_heartbeat_intervals(&self) -> Option<u32> {
        let Body::Consensus { is_idle, .. } = self.body else { return None };
        Some(if is_idle { IDLE_HEARTBEAT_PERIOD } else { 1 })
    }

    /// Returns the node that has created a relayed message.
    pub fn get_source(&self) -> Option<NodeId> {
        self.relay.map(|header| header.source)
    }

    pub fn lane(&self) -> Lane {
        self.body.get_lane()
    }

    /// Whether the message only frees resources, so that a delay of it delays no program. Of a request and its
    /// answer at most one may be, or the routing timeout would expire.
    pub(crate) fn is_deferrable(&self) -> bool {
        match &self.body {
            Body::Ping(_) | Body::Pong { .. } => true,
            _ if self.relay.is_none() => false,
            Body::Receipts { congested_queues, .. } => congested_queues.is_empty(),
            Body::Finished(_) | Body::Custody(_, CustodyMessage::DropLink(_)) => true,
            _ => false,
        }
    }

    /// Whether most of a large message is compressed already, as launches, states and results are.
    pub fn is_packed(&self) -> bool {
        matches!(
            self.body,
            Body::Gateway(_)
                | Body::RunAhead(_)
                | Body::Custody(_, CustodyMessage::Offer { .. })
                | Body::Delegate(_, DelegateMessage::Offer(..))
        )
    }

    /// Whether a partition stands still while the message is on its way (see [`crate::Node::awaits_urgent_message`]).
    pub fn is_urgent(&self) -> bool {
        match &self.body {
            Body::Delegate(_, DelegateMessage::Update(UpdateCause::Grant(_), _)) => true,
            Body::Custody(_, CustodyMessage::Delegation(request)) => {
                matches!(**request, DelegateRequest::Commit(_))
            }
            _ => false,
        }
    }

    /// For a state, payload or batch, returns a hash that its repetitions share. A driver need not queue two of them.
    pub fn compute_repetition_key(&self) -> Option<u64> {
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        let path = (self.relay.map(|header| (header.source, header.destination)), std::mem::discriminant(&self.body));
        Some(match &self.body {
            Body::Custody(shard, CustodyMessage::Offer { token, .. })
            | Body::Delegate(shard, DelegateMessage::Offer(token, _)) => {
                hasher.hash_one((path, self.kind(), shard, token.id, token.source_epoch))
            }
            Body::Custody(shard, CustodyMessage::PayloadResponse { payload, .. })
            | Body::Delegate(shard, DelegateMessage::PayloadResponse { payload, .. }) => {
                hasher.hash_one((path, self.kind(), shard, payload))
            }
            Body::Custody(_, CustodyMessage::Delegation(request))
                if let DelegateRequest::Commit(batch) = &**request =>
            {
                hasher.hash_one((path, self.kind(), batch.id))
            }
            _ => return None,
        })
    }

    /// The approximate encoded size.
    pub fn estimate_bytes(&self) -> usize {
        self.body.estimate_bytes()
    }

    /// A name for traces and for tests that drop one kind of message.
    pub fn kind(&self) -> &'static str {
        match &self.body {
            Body::Consensus { .. } => "consensus",
            Body::Keepalive => "keepalive",
            Body::Admission(_) | Body::FoundingRefusal(_) | Body::KnownProcess(_) => "admission",
            Body::MtuProbe { .. } => "mtu_probe",
            Body::Health { .. } => "health",
            Body::DiskSpace(_) => "disk_space",
            Body::VersionNotice => "version_notice",
            Body::Ping(_) | Body::Pong { .. } => "ping",
            Body::RelayWithdrawal => "relay_withdrawal",
            Body::PathLoss(_) => "path_loss",
            Body::Custody(_, CustodyMessage::Offer { .. }) => "offer",
            Body::Custody(_, CustodyMessage::Preview { .. }) => "preview",
            Body::Custody(_, CustodyMessage::Probe(_)) => "probe",
            Body::StateRequest { .. } => "state_request",
            Body::Custody(_, CustodyMessage::Delegation(request)) => request.get_kind(),
            Body::Delegate(_, message) => message.get_kind(),
            Body::PayloadRequest { .. } => "payload_request",
            Body::Custody(_, CustodyMessage::PayloadResponse { .. }) => "payload_response",
            Body::Custody(_, CustodyMessage::DropLink(_)) => "drop_link",
            Body::Custody(_, CustodyMessage::AttemptQuery { .. }) => "attempt_query",
            Body::Custody(_, CustodyMessage::AttemptAborted(_)) => "attempt_doomed",
            Body::Custody(_, CustodyMessage::CommitQuery { .. }) => "commit_query",
            Body::Custody(_, CustodyMessage::NotCommitted(_)) => "not_committed",
            Body::Custody(_, CustodyMessage::DelayedStop(_)) | Body::DelayedJob { .. } => "delay",
            Body::Receipts { .. } => "receipts",
            Body::FindFinished(_) => "find_finished",
            Body::Finished(..) => "finished",
            Body::FindLeader(_) => "find_leader",
            Body::Redirect { .. } => "redirect",
            Body::Elected { .. } => "elected",
            Body::Snapshot(_, SnapshotMessage::Request(_)) => "snapshot_request",
            Body::Snapshot(_, SnapshotMessage::Chunk(_)) => "snapshot_chunk",
            Body::Snapshot(..) => "snapshot_status",
            Body::Gateway(_) => "gateway",
            Body::RunAhead(message) => message.get_kind(),
            Body::Membership(_) => "membership",
            Body::AuditRequest { .. } | Body::AuditResponse(..) | Body::AuditResponseWithGaps(..) => "audit",
            Body::WatermarkQuery(_) | Body::WatermarkAnswer { .. } => "watermark_check",
        }
    }
}
