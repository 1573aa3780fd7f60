//! Raft groups on a node's shared write-ahead log.
//!
//! raft-rs decides votes, log matching and commits. Its timers are not used: one heartbeat per pair of nodes covers
//! all their shards, and `election` decides when to campaign. An idle group therefore does no Raft work, and a run
//! is reproducible from a seed.

mod ballot;
mod configuration;
mod divergence;
mod election;
mod group;
mod log_record;
mod mark;
mod raft_log;
mod rejoin;
mod snapshot;
mod wire;

use meshvm_protocol::Epoch;
use serde::{Deserialize, Serialize};

pub(crate) use divergence::LogSummary;
pub(crate) use group::Group;
pub(crate) use log_record::{LogRecord, Vote};
pub(crate) use mark::Mark;
pub(crate) use raft_log::RaftLog;
pub(crate) use rejoin::RejoinAnswer;
pub(crate) use snapshot::{SnapshotChunk, Snapshots};
pub(crate) use wire::RaftMessage;

/// Names a log entry. Of two logs, the one with the greater last id is more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct EntryId {
    pub epoch: Epoch,
    pub index: u64,
}
