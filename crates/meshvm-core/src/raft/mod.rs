//! Raft groups on a node's shared write-ahead log.
//!
//! raft-rs decides votes, log matching and commits. Its timers are not used: one heartbeat per pair of nodes covers
//! all their shards, and `election` decides when to campaign. An idle group therefore does no Raft work, and a run
//! is reproducible from a seed.

mod acknowledgement_delay;
mod configuration;
mod conversion;
mod divergence;
mod election;
mod failover_priority;
mod group;
mod health;
mod lag;
mod liveness;
mod log_record;
mod mark;
mod pins;
mod processes;
mod raft_log;
mod rejoin;
mod salvage;
mod snapshot;
mod snapshot_reader;
mod speed_meter;
mod watermarks;

use std::collections::{BTreeMap, BTreeSet};

use meshvm_protocol::NodeId;

use self::failover_priority::FailoverPriority;
pub(crate) use self::group::Group;
use self::health::NodeHealth;
pub(crate) use self::liveness::Liveness;
pub(crate) use self::log_record::{LogRecord, Vote};
pub(crate) use self::pins::PinRecord;
pub(crate) use self::raft_log::RaftLog;
pub(crate) use self::rejoin::answer_without_replica;
pub(crate) use self::snapshot::Snapshots;
pub(crate) use self::snapshot_reader::prefetch_chunk;
pub(crate) use self::watermarks::WatermarkTracker;
use crate::context::Context;
use crate::flow::Throttle;
use crate::io::Timestamp;

/// What the Raft groups of one node share.
pub(crate) struct RaftServices {
    pub liveness: Liveness,
    /// A node that is stopping hands its leaderships over, and takes none.
    pub is_stopping: bool,
    pub health: NodeHealth,
    /// Includes the peers that avoid leaderships because of their [`NodeHealth`].
    stopping_peers: BTreeSet<NodeId>,
    /// The peers that must take over before this node hears them, or the reverse, each with the expiry of that observation.
    pub disputed_peers: BTreeMap<NodeId, Timestamp>,
    pub failover_priority: FailoverPriority,
    pub watermarks: WatermarkTracker,
    snapshot_download_count: usize,
    /// By the table of each download that may proceed, the bytes of record files that it lacks.
    snapshot_reservations: std::collections::BTreeMap<crate::store::TableId, u64>,
    snapshot_throttle: Throttle,
}

impl RaftServices {
    pub(crate) fn is_downloading(&self) -> bool {
        self.snapshot_download_count > 0
    }

    pub(crate) fn new(watermarks: WatermarkTracker, context: &Context) -> Self {
        Self {
            liveness: Liveness::new(&context.config, context.now),
            is_stopping: false,
            health: NodeHealth::default(),
            stopping_peers: BTreeSet::new(),
            disputed_peers: BTreeMap::new(),
            failover_priority: FailoverPriority::default(),
            watermarks,
            snapshot_download_count: 0,
            snapshot_reservations: Default::default(),
            snapshot_throttle: Throttle::new(context.config.snapshot_bytes_per_second),
        }
    }

    pub(crate) fn record_peer(&mut self, node: NodeId, is_stopping: bool) {
        if is_stopping {
            self.stopping_peers.insert(node);
        } else {
            self.stopping_peers.remove(&node);
        }
    }
}
