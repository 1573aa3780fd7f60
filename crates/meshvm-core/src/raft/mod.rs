//! Raft groups on a node's shared write-ahead log.
//!
//! raft-rs decides votes, log matching and commits. Its timers are not used: one heartbeat per pair of nodes covers
//! all their shards, and `election` decides when to campaign. An idle group therefore does no Raft work, and a run
//! is reproducible from a seed.

mod balancer;
mod ballot;
mod configuration;
mod conversion;
mod divergence;
mod election;
mod failover_priority;
mod group;
mod liveness;
mod log_record;
mod mark;
mod raft_log;
mod rejoin;
mod snapshot;

pub(crate) use self::balancer::{Balancer, ShardLoad};
pub(crate) use self::failover_priority::FailoverPriority;
pub(crate) use self::group::Group;
pub(crate) use self::liveness::{IDLE_HEARTBEAT_PERIOD, Liveness};
pub(crate) use self::log_record::{LogRecord, Vote};
pub(crate) use self::raft_log::RaftLog;
pub(crate) use self::snapshot::Snapshots;
