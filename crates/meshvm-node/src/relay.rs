//! Two-level routing of the transfer lane in a large cluster (journal/scale.md).
//!
//! Programs hop between all pairs of nodes, and most pairs exchange too few messages to pay for a connection. So the
//! members form a square grid, in the order of their ids. A message to a node in another row and column goes through
//! one of the two nodes that share a row or a column with both. A pair that exchanges many messages connects directly.
//! Only the sender uses the grid, so nodes with different versions of the cluster map need not agree on it.

use std::mem;
use std::time::{Duration, Instant};

use meshvm_core::Lane;
use meshvm_protocol::NodeId;
use rustc_hash::FxHashMap;

/// With 1, 2 or 4 consecutive ids per host, the nodes of a host have their relays on the same hosts.
const WIDTH_MULTIPLE: usize = 4;
/// A relay that has been silent for this long gets a ping with the next message.
const PING_INTERVAL: Duration = Duration::from_millis(500);
/// After this wait for a pong, plus the deferral time, the other relay is preferred.
const PONG_TIMEOUT: Duration = Duration::from_millis(250);
/// After this wait at both relays, messages go directly, unless all other nodes are silent too.
const RELAY_TIMEOUT: Duration = Duration::from_secs(5);
/// Relaying a message costs as much as copying this many bytes.
const MESSAGE_COST_BYTES: usize = 32 << 10;
/// Relaying this much costs more than opening a connection.
const CONNECTION_COST_BYTES: usize = 2 << 20;
const TRAFFIC_WINDOW: Duration = Duration::from_secs(30);
/// The two relays take turns, so that retries get round a relay that cannot reach the destination.
const TURN_SECONDS: u64 = 3;
/// A node tells a peer its hop latency at most this often, and a report counts for `REPORT_LIFETIME`.
const REPORT_INTERVAL: Duration = Duration::from_millis(500);
const REPORT_LIFETIME: Duration = Duration::from_secs(5);
/// A relay loses its turn if its latency exceeds the other one's by a quarter and by this much.
const LATENCY_DIFFERENCE_MIN: Duration = Duration::from_millis(100);
/// A larger cluster has less traffic per connection. Two deferrals must stay below the core's routing timeout.
const DEFERRAL_TIME_PER_NODE: Duration = Duration::from_micros(400);
const DEFERRAL_TIME_MAX: Duration = Duration::from_millis(350);

#[derive(Default)]
struct RelayHealth {
    /// The last frame from the relay, or the last ping to it.
    last_contact: Option<Instant>,
    first_unanswered_ping: Option<Instant>,
    /// When the relay last reported its hop latency, and the value.
    report: Option<(Instant, Duration)>,
    /// When this node last reported its own.
    last_own_report: Option<Instant>,
}

pub(crate) struct RelayRouter {
    node: NodeId,
    /// The grid, row by row.
    members: Vec<NodeId>,
    width: usize,
    relays: FxHashMap<NodeId, RelayHealth>,
    /// The cost of the messages to each destination, in this window and in the previous one.
    traffic: [FxHashMap<NodeId, usize>; 2],
    window_start: Instant,
    /// The last frame from any node, heartbeats included.
    last_frame: Instant,
    /// The relays that the caller must ping.
    pub(crate) due_pings: Vec<NodeId>,
}

impl RelayRouter {
    pub(crate) fn new(node: NodeId, now: Instant) -> Self {
        let (members, relays, traffic, due_pings) = Default::default();
        Self { node, members, width: WIDTH_MULTIPLE, relays, traffic, window_start: now, last_frame: now, due_pings }
    }

    /// `members` must be in ascending order.
    pub(crate) fn set_members(&mut self, members: impl Iterator<Item = NodeId>) {
        self.members = members.collect();
        self.width = self.members.len().isqrt().max(1).next_multiple_of(WIDTH_MULTIPLE);
    }

    /// How long a deferrable frame waits for another frame on its connection.
    pub(crate) fn get_deferral_time(&self) -> Duration {
        (DEFERRAL_TIME_PER_NODE * self.members.len() as u32).min(DEFERRAL_TIME_MAX)
    }

    pub(crate) fn record_frame(&mut self, sender: NodeId, lane: Lane, now: Instant) {
        self.last_frame = now;
        // A heartbeat does not show that its sender receives anything.
        if lane == Lane::Transfer {
            let health = self.relays.entry(sender).or_default();
            (health.last_contact, health.first_unanswered_ping) = (Some(now), None);
        }
    }

    pub(crate) fn record_latency(&mut self, sender: NodeId, latency: Duration, now: Instant) {
        self.relays.entry(sender).or_default().report = Some((now, latency));
    }

    /// Returns whether the caller must report this node's hop latency to `peer` now.
    pub(crate) fn take_report_turn(&mut self, peer: NodeId, now: Instant) -> bool {
        let last_report = &mut self.relays.entry(peer).or_default().last_own_report;
        let is_due = last_report.is_none_or(|time| now - time >= REPORT_INTERVAL);
        if is_due {
            *last_report = Some(now);
        }
        is_due
    }

    fn get_latency(&self, relay: NodeId, now: Instant) -> Option<Duration> {
        let (time, latency) = self.relays.get(&relay)?.report?;
        (now - time < REPORT_LIFETIME).then_some(latency)
    }

    /// Returns the relay for a message of `byte_count` bytes, or `None` if it goes directly. A deferrable message
    /// causes no ping, which would end its deferral.
    pub(crate) fn choose_relay(
        &mut self,
        destination: NodeId,
        byte_count: usize,
        is_deferrable: bool,
        now: Instant,
    ) -> Option<NodeId> {
        let (own_index, index) = (self.find_index(self.node)?, self.find_index(destination)?);
        let mut candidates = [self.find_corner(own_index, index), self.find_corner(index, own_index)];
        if candidates.contains(&Some(destination)) || self.record_traffic(destination, byte_count, now) {
            return None;
        }
        candidates.rotate_left(((now - self.window_start).as_secs() / TURN_SECONDS % 2) as usize);
        if let [Some(first), Some(second)] = candidates.map(|relay| self.get_latency(relay?, now))
            && first > second + (second / 4).max(LATENCY_DIFFERENCE_MIN)
        {
            candidates.reverse();
        }
        let (mut best, pong_timeout) = (None, PONG_TIMEOUT + self.get_deferral_time());
        for relay in candidates.into_iter().flatten() {
            let health = self.relays.entry(relay).or_default();
            if !is_deferrable && health.last_contact.is_none_or(|contact| now - contact >= PING_INTERVAL) {
                health.last_contact = Some(now);
                health.first_unanswered_ping.get_or_insert(now);
                self.due_pings.push(relay);
            }
            let wait = health.first_unanswered_ping.map_or(Duration::ZERO, |sent| now - sent);
            if wait < pong_timeout {
                return Some(relay);
            }
            best = best.into_iter().chain([(wait, relay)]).min();
        }
        best.filter(|&(wait, _)| wait < RELAY_TIMEOUT || now - self.last_frame >= PING_INTERVAL).map(|(_, relay)| relay)
    }

    fn find_index(&self, node: NodeId) -> Option<usize> {
        self.members.binary_search(&node).ok()
    }

    /// Returns the member in the row of `row_index` and the column of `column_index`. The last row may lack it.
    fn find_corner(&self, row_index: usize, column_index: usize) -> Option<NodeId> {
        self.members.get(row_index / self.width * self.width + column_index % self.width).copied()
    }

    /// Returns whether the earlier messages to `destination` justify a connection.
    fn record_traffic(&mut self, destination: NodeId, byte_count: usize, now: Instant) -> bool {
        let [current, previous] = &mut self.traffic;
        if now - self.window_start >= TRAFFIC_WINDOW {
            (*previous, self.window_start) = (mem::take(current), now);
        }
        let cost = current.entry(destination).or_default();
        *cost = cost.saturating_add(MESSAGE_COST_BYTES + byte_count);
        (*cost).max(previous.get(&destination).copied().unwrap_or_default()) >= CONNECTION_COST_BYTES
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    fn create_router(node: NodeId, members: impl IntoIterator<Item = u32>, now: Instant) -> RelayRouter {
        let mut router = RelayRouter::new(node, now);
        router.set_members(members.into_iter().map(NodeId));
        router
    }

    #[test]
    fn every_pair_is_connected_through_members_that_are_neighbours_of_both() {
        let is_kept = |id: &u32| !id.is_multiple_of(7) && !(100..300).contains(id);
        let consecutive = [3, 17, 401, 1000].map(|node_count| (1..=node_count).collect::<Vec<_>>());
        for members in consecutive.into_iter().chain([(1..=700).filter(is_kept).chain(9000..9010).collect()]) {
            let now = Instant::now();
            let mut neighbours: BTreeMap<_, _> = members.iter().map(|&node| (node, BTreeSet::new())).collect();
            for &source in &members {
                let mut router = create_router(NodeId(source), members.clone(), now);
                for &destination in members.iter().filter(|&&destination| destination != source) {
                    let relay = router.choose_relay(NodeId(destination), 0, false, now);
                    let next = relay.map_or(destination, |relay| relay.0);
                    assert_ne!(next, source, "the relay to {destination}");
                    neighbours.get_mut(&source).unwrap().insert(next);
                    neighbours.get_mut(&next).expect("the relay is a member").insert(destination);
                }
            }
            assert!(neighbours.values().all(|peers| peers.len() <= 2 * members.len().isqrt() + WIDTH_MULTIPLE));
        }
    }

    #[test]
    fn a_removed_node_relays_nothing_and_is_reached_directly() {
        let now = Instant::now();
        let mut router = create_router(NodeId(1), 1..=16, now);
        assert_eq!(router.choose_relay(NodeId(10), 0, false, now), Some(NodeId(2)));
        router.set_members([1].into_iter().chain(3..=17).map(NodeId));
        assert_eq!(router.choose_relay(NodeId(11), 0, false, now), Some(NodeId(3)));
        assert_eq!(router.choose_relay(NodeId(17), 0, false, now), Some(NodeId(5)));
        assert_eq!(router.choose_relay(NodeId(2), 0, false, now), None);
    }

    #[test]
    fn a_silent_relay_is_avoided_until_it_answers() {
        let start = Instant::now();
        let mut router = create_router(NodeId(1), 1..=16, start);
        let pong_timeout = PONG_TIMEOUT + router.get_deferral_time();
        assert_eq!(router.choose_relay(NodeId(6), 0, false, start), Some(NodeId(2)));
        assert_eq!(router.choose_relay(NodeId(6), 0, false, start + pong_timeout), Some(NodeId(5)));
        assert_eq!(mem::take(&mut router.due_pings), [NodeId(2), NodeId(5)]);
        let later = start + pong_timeout + RELAY_TIMEOUT;
        assert!(router.choose_relay(NodeId(6), 0, false, later).is_some());
        assert_eq!(router.due_pings, [NodeId(5), NodeId(2)]);
        router.record_frame(NodeId(3), Lane::Consensus, later);
        assert_eq!(router.choose_relay(NodeId(6), 0, false, later), None);
        router.record_frame(NodeId(2), Lane::Transfer, later);
        assert_eq!(router.choose_relay(NodeId(6), 0, false, later), Some(NodeId(2)));
    }

    #[test]
    fn two_answering_relays_take_turns() {
        let start = Instant::now();
        let mut router = create_router(NodeId(1), 1..=16, start);
        for (turn, expected) in [(0, NodeId(2)), (1, NodeId(5)), (2, NodeId(2))] {
            let now = start + Duration::from_secs(turn * TURN_SECONDS);
            assert_eq!(router.choose_relay(NodeId(6), 0, false, now), Some(expected));
            router.record_frame(expected, Lane::Transfer, now);
        }
    }

    #[test]
    fn a_slow_relay_loses_its_turn_until_its_report_expires() {
        let start = Instant::now();
        let mut router = create_router(NodeId(1), 1..=16, start);
        router.record_latency(NodeId(5), Duration::from_millis(800), start);
        for (milliseconds, expected) in [(900, NodeId(2)), (1100, NodeId(5))] {
            router.record_latency(NodeId(2), Duration::from_millis(milliseconds), start);
            assert_eq!(router.choose_relay(NodeId(6), 0, true, start), Some(expected));
        }
        let next_turn = start + Duration::from_secs(2 * TURN_SECONDS);
        assert_eq!(router.choose_relay(NodeId(6), 0, true, next_turn), Some(NodeId(2)));
    }

    #[test]
    fn a_busy_pair_connects_directly_until_its_traffic_ends() {
        let start = Instant::now();
        let mut router = create_router(NodeId(1), 1..=16, start);
        assert_eq!(router.choose_relay(NodeId(6), CONNECTION_COST_BYTES, false, start), None);
        assert_eq!(router.choose_relay(NodeId(6), 0, false, start + TRAFFIC_WINDOW), None);
        assert_eq!(router.choose_relay(NodeId(6), 0, false, start + 2 * TRAFFIC_WINDOW), Some(NodeId(2)));
    }
}
