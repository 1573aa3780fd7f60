//! Decides when the replicas of a healthy cluster have caught up with their leaders.

use std::collections::{BTreeMap, BTreeSet};

use meshvm_protocol::ShardId;

use crate::ClusterHealth;

/// Under load a follower always lacks the newest entries. So a shard has caught up once all its replicas have applied
/// what any of them had applied at the previous poll.
#[derive(Default)]
pub struct CatchUpTracker {
    target_indexes: BTreeMap<ShardId, u64>,
    current_shards: BTreeSet<ShardId>,
}

impl CatchUpTracker {
    /// Returns whether all replicas are healthy, and every shard has caught up since one last was not.
    pub fn observe_health(&mut self, health: &ClusterHealth) -> bool {
        if !health.has_healthy_replicas() {
            *self = Self::default();
            return false;
        }
        for shard in &health.shards {
            let target_index = self.target_indexes.insert(shard.id, shard.applied_index).unwrap_or(shard.applied_index);
            if shard.applied_index - shard.lag_entry_count >= target_index {
                self.current_shards.insert(shard.id);
            }
        }
        self.current_shards.len() == health.shards.len()
    }
}
