//! An idle node sends fewer heartbeats, because waking their receivers is most of its cost
//! (journal/decisions/idle-cost.md).
//!
//! It announces that in each message, and its peers extend their timeouts by the heartbeats that it may skip.

use std::collections::BTreeMap;

use meshvm_protocol::ShardId;

use crate::context::Context;
use crate::raft::RaftServices;
use crate::replica::Replica;
use crate::wire::IDLE_HEARTBEAT_PERIOD;

/// A node is idle once none of its replicas has applied a stop for this many heartbeat intervals.
const IDLE_INTERVAL_COUNT: u32 = 10;

#[derive(Default)]
pub(crate) struct IdleDetector {
    stop_count: u64,
    intervals_since_stop: u32,
    /// How many more heartbeats the last one allowed the node to skip.
    skippable_count: u32,
}

impl IdleDetector {
    /// Also announces whether the node is idle. Call once per heartbeat interval.
    pub(crate) fn is_heartbeat_due(
        &mut self,
        replicas: &BTreeMap<ShardId, Replica>,
        raft_services: &RaftServices,
        context: &mut Context,
    ) -> bool {
        let stop_count = replicas.values().map(|replica| replica.shard.stop_count).sum();
        let has_new_stops = std::mem::replace(&mut self.stop_count, stop_count) != stop_count;
        self.intervals_since_stop = if has_new_stops { 0 } else { self.intervals_since_stop.saturating_add(1) };
        let is_idle = self.intervals_since_stop >= IDLE_INTERVAL_COUNT
            && replicas.values().all(|replica| replica.group.is_quiescent(raft_services, context));
        context.announce_idleness(is_idle);
        if is_idle && self.skippable_count > 0 {
            self.skippable_count -= 1;
            return false;
        }
        self.skippable_count = if is_idle { IDLE_HEARTBEAT_PERIOD - 1 } else { 0 };
        true
    }
}
