//! The messages between nodes.

mod audit;
mod delegation;
mod disk_space;
mod gateway;
mod health;
mod membership;
mod message;
mod offered_state;
mod pins;
mod process;
mod raft;
mod run_ahead;
mod watermark;

pub(crate) use self::audit::{AuditResponse, Evidence, Exchange, LeaderEvidence, OvertakenTransfer};
pub(crate) use self::delegation::{
    Assignment, Batch, BatchBase, CacheReader, CommittedStop, CopyRequest, CopyUpdate, CopyVersion, DelegateMessage,
    DelegateRequest, DelegatedStop, JobLoad, PreparedStop, RefreshRequest, RefreshResponse, Rejection, Renewal,
    UpdateCause,
};
pub(crate) use self::disk_space::{ReplicaSize, SpaceEstimate, SpaceReport};
pub(crate) use self::gateway::{CallKey, GatewayMessage};
pub(crate) use self::health::HealthReport;
pub(crate) use self::membership::{MembershipMessage, Report};
pub(crate) use self::message::{
    Acknowledgement, Body, CommitQuery, CustodyMessage, GroupMessage, IDLE_HEARTBEAT_PERIOD, InputRange, PayloadId,
    RelayHeader,
};
pub use self::message::{Lane, PeerMessage, STALL_TIMEOUT};
pub(crate) use self::offered_state::OfferedState;
pub use self::pins::HostLocks;
pub(crate) use self::pins::{PinMessage, PinVersion};
pub(crate) use self::process::{AdmissionMessage, AdmittedState, FoundingRefusal, ProcessId, ProcessList};
pub(crate) use self::raft::{
    LogSummary, Mark, RaftKind, RaftMessage, RejoinAnswer, RejoinQuery, SnapshotChunk, SnapshotMessage, SnapshotPair,
    SnapshotPosition, SnapshotRequest,
};
pub(crate) use self::run_ahead::{PredictedStop, RunAheadMessage};
pub(crate) use self::watermark::{DiskEvidence, Timeline, Watermark, WatermarkQuery, WatermarkTable, Watermarks};
