//! Chooses the next node for each message of the transfer lane, and when the message leaves (journal/routing.md).
//!
//! Programs hop between all pairs of nodes, and messages share packets only on few connections. So they can take the
//! `grid`. A relay has no authority and promises nothing: the custody protocol repeats what it loses.
//!
//! Pings accompany the traffic of a link. Messages avoid a link whose pings stay unanswered.

use std::collections::VecDeque;
use std::time::Duration;

use meshvm_protocol::{ClusterMap, NodeId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::grid::Grid;
use crate::config::Config;
use crate::io::Timestamp;
use crate::message::{Body, PeerMessage, RelayHeader};

const PING_INTERVAL: Duration = Duration::from_millis(100);
/// After this wait for a pong, another path of the same length is preferred.
const PONG_TIMEOUT: Duration = Duration::from_millis(150);
/// How long a message that no program waits for may wait for another one on its link.
const DEFERRAL_TIME: Duration = Duration::from_millis(20);
/// This many deferred messages are worth a packet.
const DEFERRED_COUNT_MAX: usize = 16;
/// Allows the longest path and two detours. The last relay sends directly.
const RELAY_COUNT_MAX: u8 = 4;
/// Relaying a message costs as much as copying this many bytes.
const MESSAGE_COST_BYTES: usize = 32 << 10;
/// Relaying this much within `TRAFFIC_WINDOW` costs more than opening a connection.
const CONNECTION_COST_BYTES: usize = 2 << 20;
const TRAFFIC_WINDOW: Duration = Duration::from_secs(30);

#[derive(Default)]
struct Link {
    pending: Vec<PeerMessage>,
    /// When `pending` leaves at the latest; `None` if it is empty or the link is due.
    deferral_end: Option<Timestamp>,
    next_ping: Timestamp,
    first_unanswered_ping: Option<Timestamp>,
}

pub(crate) struct Router {
    node: NodeId,
    grid: Grid,
    links: FxHashMap<NodeId, Link>,
    due_links: Vec<NodeId>,
    /// The oldest first. An entry is stale unless its time is the link's `deferral_end`.
    deferred_links: VecDeque<(Timestamp, NodeId)>,
    /// By destination: the end of the window, and the cost of the messages in it.
    traffic: FxHashMap<NodeId, (Timestamp, usize)>,
}

impl Router {
    pub(crate) fn new(node: NodeId, map: &ClusterMap, config: &Config) -> Self {
        let (grid, links, due_links, deferred_links, traffic) = Default::default();
        let mut router = Self { node, grid, links, due_links, deferred_links, traffic };
        router.update_members(map, config);
        router
    }

    pub(crate) fn update_members(&mut self, map: &ClusterMap, config: &Config) {
        let dimension_count = if map.members.len() > config.relay_threshold { 2 } else { 1 };
        self.grid = Grid::new(map.members.keys().copied().collect(), dimension_count);
    }

    /// Sends a message of this node. A link that is silent for `detour_timeout` is avoided even by a longer path.
    pub(crate) fn send(&mut self, destination: NodeId, body: Body, detour_timeout: Duration, now: Timestamp) {
        let (window_end, cost) = self.traffic.entry(destination).or_default();
        if now >= *window_end {
            (*window_end, *cost) = (now + TRAFFIC_WINDOW, 0);
        }
        *cost += MESSAGE_COST_BYTES + body.estimate_bytes();
        if *cost >= CONNECTION_COST_BYTES && self.probe_link(destination, now) < detour_timeout {
            return self.enqueue(destination, body.into(), now);
        }
        self.forward(RelayHeader { source: self.node, destination, relay_count: 0 }, body, detour_timeout, now);
    }

    /// Like `send`, for a message of any node.
    pub(crate) fn forward(&mut self, header: RelayHeader, body: Body, detour_timeout: Duration, now: Timestamp) {
        let next_node = self.choose_next_node(header, detour_timeout, now).unwrap_or(header.destination);
        let is_relayed = (header.source, header.destination) != (self.node, next_node);
        let relay = is_relayed.then(|| RelayHeader { relay_count: header.relay_count.saturating_add(1), ..header });
        self.enqueue(next_node, PeerMessage { body, relay }, now);
    }

    fn choose_next_node(&mut self, header: RelayHeader, detour_timeout: Duration, now: Timestamp) -> Option<NodeId> {
        if header.relay_count >= RELAY_COUNT_MAX {
            return None;
        }
        let next_nodes: SmallVec<[_; 4]> = self.grid.iter_next_nodes(self.node, header.destination).collect();
        let mut least_silent = None;
        for next_node in next_nodes {
            let silence = self.probe_link(next_node, now);
            if silence < PONG_TIMEOUT {
                return Some(next_node);
            }
            least_silent = least_silent.into_iter().chain([(silence, next_node)]).min();
        }
        let (silence, next_node) = least_silent?;
        // The candidates take turns, in case one of them cannot reach `next_node` either.
        let turn = (self.node.0 as usize + now.0.as_secs() as usize) % self.grid.len();
        let detours = self.grid.iter_detours(self.node, next_node, turn).take_while(|_| silence >= detour_timeout);
        let detour = { detours }.find(|&node| node != header.source && self.get_silence(node, now) < PONG_TIMEOUT);
        Some(detour.inspect(|&node| _ = self.probe_link(node, now)).unwrap_or(next_node))
    }

    /// How long `peer` has owed this node a pong.
    fn get_silence(&self, peer: NodeId, now: Timestamp) -> Duration {
        self.links.get(&peer).and_then(|link| link.first_unanswered_ping).map_or(Duration::ZERO, |sent| now - sent)
    }

    /// Sends a ping if one is due, and returns the link's silence.
    fn probe_link(&mut self, peer: NodeId, now: Timestamp) -> Duration {
        let link = self.links.entry(peer).or_default();
        if now >= link.next_ping {
            link.next_ping = now + PING_INTERVAL;
            link.first_unanswered_ping.get_or_insert(now);
            self.enqueue(peer, Body::Ping.into(), now);
        }
        self.get_silence(peer, now)
    }

    pub(crate) fn answer_ping(&mut self, peer: NodeId, now: Timestamp) {
        self.enqueue(peer, Body::Pong.into(), now);
    }

    pub(crate) fn record_pong(&mut self, peer: NodeId) {
        self.links.entry(peer).or_default().first_unanswered_ping = None;
    }

    fn enqueue(&mut self, peer: NodeId, message: PeerMessage, now: Timestamp) {
        let link = self.links.entry(peer).or_default();
        if !message.is_deferrable() || link.pending.len() >= DEFERRED_COUNT_MAX {
            if link.deferral_end.take().is_some() || link.pending.is_empty() {
                self.due_links.push(peer);
            }
        } else if link.pending.is_empty() {
            self.deferred_links.push_back((*link.deferral_end.insert(now + DEFERRAL_TIME), peer));
        }
        link.pending.push(message);
    }

    /// Moves the messages that are due to `messages`, link by link.
    pub(crate) fn drain_due(&mut self, messages: &mut Vec<(NodeId, PeerMessage)>, now: Timestamp) {
        while let Some(&(end, peer)) = self.deferred_links.front() {
            let link = self.links.get_mut(&peer).expect("links are never removed");
            if link.deferral_end == Some(end) {
                if end > now {
                    break;
                }
                link.deferral_end = None;
                self.due_links.push(peer);
            }
            self.deferred_links.pop_front();
        }
        for peer in self.due_links.drain(..) {
            let link = self.links.get_mut(&peer).expect("links are never removed");
            messages.extend(std::mem::take(&mut link.pending).into_iter().map(|message| (peer, message)));
        }
    }

    /// When `drain_due` must be called at the latest.
    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        self.deferred_links.front().map(|&(end, _)| end)
    }
}
