//! Which nodes a router prefers and avoids as relays, and how long it waits for a pong (journal/decisions/lost-paths.md).

use std::time::Duration;

use meshvm_protocol::NodeId;
use rustc_hash::FxHashMap;

use crate::io::Timestamp;

/// A node that is slow or stopping repeats its withdrawal at this interval.
pub(super) const WITHDRAWAL_INTERVAL: Duration = Duration::from_secs(1);
const WITHDRAWAL_DURATION: Duration = Duration::from_secs(3);
const SMOOTHING_DIVISOR: u32 = 16;
/// A channel has up to ten samples per second.
const CHANNEL_SMOOTHING_DIVISOR: u32 = 4;
/// Of the average over all channels.
const TOLERATED_DELAY_PERCENT: u32 = 100;
/// A ping and its pong can each wait for another message, and then for their phase.
const TOLERATED_DELAY_MIN: Duration = Duration::from_millis(50);
/// The mean on the schedule if no node is late: half a cycle for the ping, and a whole one for its pong.
const SCHEDULED_PONG_DELAY: Duration = Duration::from_millis(36);
const SLOW_DELAY_PERCENT: u32 = 150;
/// A pong that ends a cut says nothing about the load.
const PONG_DELAY_SAMPLE_EXCESS_MAX: Duration = Duration::from_millis(300);

fn update_average(average: Duration, sample: Duration, divisor: u32) -> Duration {
    (average * (divisor - 1) + sample) / divisor
}

#[derive(Default)]
pub(super) struct Relays {
    domain_indexes: FxHashMap<NodeId, usize>,
    withdrawal_ends: FxHashMap<NodeId, Timestamp>,
    /// A moving average over all channels of the time from a ping to its pong.
    pub pong_delay: Duration,
    /// A moving average of the time that a run ahead waits for this node's thread.
    queue_delay: Duration,
    /// When this node may announce its own withdrawal again.
    pub next_withdrawal: Timestamp,
    /// The nodes that have turned out to lose messages, since `Router::take_lost_nodes`.
    pub lost_nodes: Vec<NodeId>,
}

impl Relays {
    pub(super) fn update_domains(&mut self, domains: &[Vec<NodeId>]) {
        let members = domains.iter().zip(0..).flat_map(|(nodes, index)| nodes.iter().map(move |&node| (node, index)));
        self.domain_indexes = members.collect();
    }

    pub(super) fn share_domain(&self, node: NodeId, other: NodeId) -> bool {
        self.domain_indexes.get(&node) == self.domain_indexes.get(&other)
    }

    pub(super) fn record_withdrawal(&mut self, node: NodeId, now: Timestamp) {
        self.withdrawal_ends.retain(|_, end| now < *end);
        self.withdrawal_ends.insert(node, now + WITHDRAWAL_DURATION);
    }

    pub(super) fn has_withdrawn(&self, node: NodeId, now: Timestamp) -> bool {
        self.withdrawal_ends.get(&node).is_some_and(|&end| now < end)
    }

    /// Returns the time that a relay adds to a path, if its pongs take `channel_delay`. It is zero for a typical one.
    pub(super) fn estimate_excess_delay(&self, channel_delay: Duration) -> Duration {
        channel_delay.saturating_sub((self.pong_delay * TOLERATED_DELAY_PERCENT / 100).max(TOLERATED_DELAY_MIN))
    }

    pub(super) fn record_queue_delay(&mut self, duration: Duration) {
        self.queue_delay = update_average(self.queue_delay, duration, SMOOTHING_DIVISOR);
    }

    /// Returns the time of a round trip to a neighbour, and of the wait for this node's thread after it.
    pub(super) fn get_own_delay(&self) -> Duration {
        self.pong_delay + self.queue_delay
    }

    pub(super) fn is_much_slower_than(&self, peer_delay: Duration) -> bool {
        self.get_own_delay() > peer_delay.max(SCHEDULED_PONG_DELAY) * SLOW_DELAY_PERCENT / 100
    }

    /// Updates the averages of all channels and of one, which is `channel_delay`.
    pub(super) fn record_pong_delay(&mut self, delay: Duration, channel_delay: &mut Duration) {
        let sample = delay.min(2 * self.pong_delay + PONG_DELAY_SAMPLE_EXCESS_MAX);
        *channel_delay = update_average(*channel_delay, sample, CHANNEL_SMOOTHING_DIVISOR);
        self.pong_delay = update_average(self.pong_delay, sample, SMOOTHING_DIVISOR);
        // A node that has passed on all its runs has no further samples.
        self.queue_delay = update_average(self.queue_delay, Duration::ZERO, 2 * SMOOTHING_DIVISOR);
    }
}
