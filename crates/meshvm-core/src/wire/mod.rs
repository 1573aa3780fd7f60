//! The messages between nodes.

mod audit;
mod fetch;
mod gateway;
mod membership;
mod message;
mod raft;

pub(crate) use self::audit::{AuditResponse, Evidence, Exchange, LeaderEvidence};
pub(crate) use self::fetch::{CopyVersion, FetchMessage, FetchedStop, PreparedStop};
pub(crate) use self::gateway::{CallKey, GatewayMessage};
pub(crate) use self::membership::{MembershipMessage, Report};
pub(crate) use self::message::{
    Acknowledgement, Body, CommitQuery, CustodyMessage, GroupMessage, InputRange, PayloadId, RelayHeader,
};
pub use self::message::{Lane, PeerMessage};
pub(crate) use self::raft::{LogSummary, Mark, RaftKind, RaftMessage, RejoinAnswer, SnapshotChunk};
