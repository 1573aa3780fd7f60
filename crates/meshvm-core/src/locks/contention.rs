//! What a node knows about lock conflicts, across its shards.

use std::time::Duration;

use meshvm_protocol::NodeId;

use super::access::draw_next_priority;
use crate::io::Timestamp;

/// A contended lock queries the homes of its holders, so every node hears of it about this often.
const LOCK_WAIT_MEMORY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Contention {
    /// A Lamport clock, so that a new program is younger than every program whose priority this node has seen.
    last_priority: u64,
    last_lock_wait: Option<Timestamp>,
}

impl Contention {
    /// Returns a priority that is younger than all that `node` has seen.
    pub(crate) fn draw_priority(&mut self, node: NodeId) -> u64 {
        self.last_priority = draw_next_priority(self.last_priority, node);
        self.last_priority
    }

    pub(crate) fn observe_priority(&mut self, priority: u64) {
        self.last_priority = self.last_priority.max(priority);
    }

    /// Records that a stop has met a lock here, or one of an attempt that has its home here.
    pub(crate) fn record_lock_wait(&mut self, now: Timestamp) {
        self.last_lock_wait = Some(now);
    }

    /// Whether latency matters more than CPU, because the stops behind a lock wait for each commit of its holder.
    pub(crate) fn has_recent_lock_wait(&self, now: Timestamp) -> bool {
        self.last_lock_wait.is_some_and(|time| now - time < LOCK_WAIT_MEMORY)
    }
}
