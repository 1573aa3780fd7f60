//! The hot partitions whose leaders have told this node where their states should go.

use std::time::Duration;

use meshvm_protocol::{NodeId, ShardId};
use rustc_hash::FxHashMap;

use crate::io::Timestamp;
use crate::token::QueueKey;
use crate::wire::Assignment;

/// A leader repeats an assignment at this interval.
pub(crate) const ASSIGNMENT_INTERVAL: Duration = Duration::from_millis(200);
const LIFETIME_FACTOR: u32 = 3;

#[derive(Default)]
pub(crate) struct Assignments(FxHashMap<(ShardId, QueueKey), (Assignment, Timestamp)>);

impl Assignments {
    pub(crate) fn get(&self, shard: ShardId, queue: QueueKey) -> Option<&Assignment> {
        self.0.get(&(shard, queue)).map(|(assignment, _)| assignment)
    }

    pub(crate) fn insert(&mut self, shard: ShardId, queue: QueueKey, assignment: Assignment, now: Timestamp) {
        self.0.insert((shard, queue), (assignment, now + LIFETIME_FACTOR * ASSIGNMENT_INTERVAL));
    }

    /// Whether `node` takes turns at the grants of a hot partition.
    pub(crate) fn has_grantee(&self, node: NodeId) -> bool {
        self.0.values().any(|(assignment, _)| assignment.delegates.contains(&node))
    }

    pub(crate) fn remove(&mut self, shard: ShardId, queue: QueueKey) {
        self.0.remove(&(shard, queue));
    }

    /// The next leader of a shard refreshes caches as its predecessor did, but has other neighbours.
    pub(crate) fn remove_delegates(&mut self, shards: &[ShardId]) {
        self.0.retain(|(shard, _), (assignment, _)| assignment.is_cached() || !shards.contains(shard));
    }

    pub(crate) fn expire_assignments(&mut self, now: Timestamp) {
        self.0.retain(|_, (_, expiry)| *expiry > now);
    }
}
