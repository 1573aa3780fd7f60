//! Two-level routing of the transfer lane in a large cluster (journal/scale.md).
//!
//! Programs hop between all pairs of nodes, and most pairs exchange too few messages to pay for a connection. So the
//! nodes form a square grid by id. A message to a node in another row and column goes through one of the two nodes
//! that share a row or a column with both. A pair that exchanges many messages connects directly.

use std::mem;
use std::time::{Duration, Instant};

use meshvm_core::{Lane, PeerMessage};
use meshvm_protocol::NodeId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// With 1, 2 or 4 consecutive ids per host, the nodes of a host have their relays on the same hosts.
const WIDTH_MULTIPLE: u32 = 4;
/// A relay that has been silent for this long gets a ping with the next message.
const PING_INTERVAL: Duration = Duration::from_millis(500);
/// After this wait for a pong, the other relay is preferred.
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

/// What a connection between two nodes carries.
#[derive(Serialize, Deserialize)]
pub(crate) enum PeerFrame {
    Message(PeerMessage),
    /// The first leg of a relayed message.
    Forward {
        destination: NodeId,
        message: PeerMessage,
    },
    /// The second leg.
    Forwarded {
        source: NodeId,
        message: PeerMessage,
    },
    Ping,
    Pong,
}

impl PeerFrame {
    pub(crate) fn message(&self) -> Option<&PeerMessage> {
        match self {
            Self::Message(message) | Self::Forward { message, .. } | Self::Forwarded { message, .. } => Some(message),
            Self::Ping | Self::Pong => None,
        }
    }
}

#[derive(Default)]
struct RelayHealth {
    /// The last frame from the relay, or the last ping to it.
    last_contact: Option<Instant>,
    first_unanswered_ping: Option<Instant>,
}

pub(crate) struct RelayRouter {
    node: NodeId,
    /// The ids are 1 to `node_count`.
    node_count: u32,
    width: u32,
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
    pub(crate) fn new(node: NodeId, node_count: u32, now: Instant) -> Self {
        let width = node_count.isqrt().next_multiple_of(WIDTH_MULTIPLE);
        let (relays, traffic, due_pings) = Default::default();
        Self { node, node_count, width, relays, traffic, window_start: now, last_frame: now, due_pings }
    }

    pub(crate) fn record_frame(&mut self, sender: NodeId, lane: Lane, now: Instant) {
        self.last_frame = now;
        // A heartbeat does not show that its sender receives anything.
        if lane == Lane::Transfer {
            self.relays.insert(sender, RelayHealth { last_contact: Some(now), first_unanswered_ping: None });
        }
    }

    /// Returns the relay for a message of `byte_count` bytes, or `None` if it goes directly.
    pub(crate) fn choose_relay(&mut self, destination: NodeId, byte_count: usize, now: Instant) -> Option<NodeId> {
        let mut candidates = [self.find_corner(self.node, destination), self.find_corner(destination, self.node)];
        if candidates.contains(&destination) || self.record_traffic(destination, byte_count, now) {
            return None;
        }
        candidates.rotate_left(((now - self.window_start).as_secs() / TURN_SECONDS % 2) as usize);
        let mut best = None;
        for relay in candidates.into_iter().filter(|relay| relay.0 <= self.node_count) {
            let health = self.relays.entry(relay).or_default();
            if health.last_contact.is_none_or(|contact| now - contact >= PING_INTERVAL) {
                health.last_contact = Some(now);
                health.first_unanswered_ping.get_or_insert(now);
                self.due_pings.push(relay);
            }
            let wait = health.first_unanswered_ping.map_or(Duration::ZERO, |sent| now - sent);
            if wait < PONG_TIMEOUT {
                return Some(relay);
            }
            best = best.into_iter().chain([(wait, relay)]).min();
        }
        best.filter(|&(wait, _)| wait < RELAY_TIMEOUT || now - self.last_frame >= PING_INTERVAL).map(|(_, relay)| relay)
    }

    /// Returns the id in the row of `row_node` and the column of `column_node`. The last row may lack it.
    fn find_corner(&self, row_node: NodeId, column_node: NodeId) -> NodeId {
        NodeId((row_node.0 - 1) / self.width * self.width + (column_node.0 - 1) % self.width + 1)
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
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_pair_is_connected_through_the_neighbours_of_both() {
        for node_count in [3, 17, 401, 1000] {
            let now = Instant::now();
            let mut neighbours = vec![BTreeSet::new(); node_count as usize + 1];
            for source in 1..=node_count {
                let mut router = RelayRouter::new(NodeId(source), node_count, now);
                for destination in (1..=node_count).filter(|&destination| destination != source) {
                    let next = router.choose_relay(NodeId(destination), 0, now).map_or(destination, |relay| relay.0);
                    assert!(next != source && next <= node_count, "{source} to {destination} through {next}");
                    neighbours[source as usize].insert(next);
                    neighbours[next as usize].insert(destination);
                }
            }
            assert!(neighbours.iter().all(|peers| peers.len() as u32 <= 2 * node_count.isqrt() + WIDTH_MULTIPLE));
        }
    }

    #[test]
    fn a_silent_relay_is_avoided_until_it_answers() {
        let start = Instant::now();
        let mut router = RelayRouter::new(NodeId(1), 16, start);
        assert_eq!(router.choose_relay(NodeId(6), 0, start), Some(NodeId(2)));
        assert_eq!(router.choose_relay(NodeId(6), 0, start + PONG_TIMEOUT), Some(NodeId(5)));
        assert_eq!(mem::take(&mut router.due_pings), [NodeId(2), NodeId(5)]);
        let later = start + PONG_TIMEOUT + RELAY_TIMEOUT;
        assert!(router.choose_relay(NodeId(6), 0, later).is_some());
        assert_eq!(router.due_pings, [NodeId(5), NodeId(2)]);
        router.record_frame(NodeId(3), Lane::Consensus, later);
        assert_eq!(router.choose_relay(NodeId(6), 0, later), None);
        router.record_frame(NodeId(2), Lane::Transfer, later);
        assert_eq!(router.choose_relay(NodeId(6), 0, later), Some(NodeId(2)));
    }

    #[test]
    fn two_answering_relays_take_turns() {
        let start = Instant::now();
        let mut router = RelayRouter::new(NodeId(1), 16, start);
        for (turn, expected) in [(0, NodeId(2)), (1, NodeId(5)), (2, NodeId(2))] {
            let now = start + Duration::from_secs(turn * TURN_SECONDS);
            assert_eq!(router.choose_relay(NodeId(6), 0, now), Some(expected));
            router.record_frame(expected, Lane::Transfer, now);
        }
    }

    #[test]
    fn a_busy_pair_connects_directly_until_its_traffic_ends() {
        let start = Instant::now();
        let mut router = RelayRouter::new(NodeId(1), 16, start);
        assert_eq!(router.choose_relay(NodeId(6), CONNECTION_COST_BYTES, start), None);
        assert_eq!(router.choose_relay(NodeId(6), 0, start + TRAFFIC_WINDOW), None);
        assert_eq!(router.choose_relay(NodeId(6), 0, start + 2 * TRAFFIC_WINDOW), Some(NodeId(2)));
    }
}
