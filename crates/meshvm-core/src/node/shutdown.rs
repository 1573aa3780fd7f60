//! What a node does before a graceful stop.

use std::time::Duration;

use super::Node;
use crate::replica::Replica;

/// Two cycles of the grid's schedule for the withdrawal to arrive, and two for the last messages to pass.
const RELAY_DRAIN_DURATION: Duration = Duration::from_millis(100);

impl Node {
    /// Makes the node hand its shards to their followers from now on. Returns whether it leads none that a follower
    /// could take, and has relayed its last messages.
    pub fn hand_over_leaderships(&mut self) -> bool {
        self.raft_services.is_stopping = true;
        self.context.announce_shutdown();
        let (now, router) = (self.context.now, &mut self.context.router);
        router.withdraw_as_relay(now);
        let is_drained = !router.has_relays() || now - *self.shutdown_start.get_or_insert(now) >= RELAY_DRAIN_DURATION;
        let is_complete = is_drained
            && !self.replicas.values().any(|Replica { group, leader, .. }| {
                leader.is_some() && group.choose_successor(&self.raft_services, &self.context).is_some()
            });
        if is_complete {
            let led_count = self.replicas.values().filter(|replica| replica.leader.is_some()).count();
            tracing::info!("stopping as the leader of {led_count} shards");
        }
        is_complete
    }
}
