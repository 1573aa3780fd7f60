//! What a node does before a graceful stop.

use super::Node;
use crate::replica::Replica;

impl Node {
    /// Makes the node hand its shards to their followers from now on. Returns whether it leads none that a follower
    /// could take.
    pub fn hand_over_leaderships(&mut self) -> bool {
        self.raft_services.is_stopping = true;
        self.context.announce_shutdown();
        let is_complete = !self.replicas.values().any(|Replica { group, leader, .. }| {
            leader.is_some() && group.choose_successor(&self.raft_services, &self.context).is_some()
        });
        if is_complete {
            let led_count = self.replicas.values().filter(|replica| replica.leader.is_some()).count();
            tracing::info!("stopping as the leader of {led_count} shards");
        }
        is_complete
    }
}
