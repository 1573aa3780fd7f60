//! Chooses the next node for each message of the transfer lane, and when the message leaves
//! (journal/decisions/routing.md).
//!
//! Programs hop between all pairs of nodes, and messages share packets only on few connections. So they can take the
//! `grid`. A relay has no authority and promises nothing: the custody protocol repeats what it loses.
//!
//! Pings accompany the traffic of a channel. Messages avoid a channel whose pings stay unanswered, and
//! the `relays` that have withdrawn.

use std::collections::VecDeque;
use std::time::Duration;

use meshvm_protocol::{ClusterMap, NodeId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::grid::Grid;
use super::load::MessageRate;
use super::relays::{Relays, WITHDRAWAL_INTERVAL};
use super::schedule::Schedule;
use crate::config::Config;
use crate::io::Timestamp;
use crate::wire::{Body, PeerMessage, RelayHeader};

const PING_INTERVAL: Duration = Duration::from_millis(100);
/// After this wait for a pong, another path of the same length is preferred.
const PONG_TIMEOUT: Duration = Duration::from_millis(150);
/// How long a message that no program waits for may wait for another one on its channel.
const DEFERRAL_TIME: Duration = Duration::from_millis(20);
/// This many deferred messages are worth a packet.
const DEFERRED_COUNT_MAX: usize = 16;
/// The messages for which an empty channel keeps room.
const PENDING_CAPACITY_MAX: usize = 32;
/// Skipping a phase delays this leg by that phase, and a later leg by up to another.
const SKIPPED_PHASE_DELAY: Duration = Duration::from_millis(16);
/// Allows the longest path and two detours. The last relay sends directly.
const RELAY_COUNT_MAX: u8 = 5;
/// Bounds the search for a detour through a third failure domain.
const DETOUR_CANDIDATE_COUNT_MAX: usize = 32;
/// A grid gets another dimension when its side would be longer than this.
const SIDE_LENGTH_MAX: usize = 12;
/// From this many messages per second on, packets cost a node more than relays do.
const BUSY_MESSAGE_RATE: f64 = 200.0;
/// From this many on, the node follows the `schedule`.
const SCHEDULED_MESSAGE_RATE: f64 = 1000.0;
/// A round lasts this long per message per second.
const ROUND_DURATION_PER_RATE: Duration = Duration::from_micros(2);
const ROUND_DURATION_MAX: Duration = Duration::from_millis(8);

#[derive(Default)]
struct Channel {
    /// `None` unless the peer is a neighbour in the grid.
    dimension: Option<usize>,
    pending: Vec<PeerMessage>,
    /// When `pending` leaves at the latest; `None` if it is empty or the channel is due.
    deferral_end: Option<Timestamp>,
    has_urgent_message: bool,
    next_ping: Timestamp,
    first_unanswered_ping: Option<Timestamp>,
    /// A moving average of the time from a ping to its pong.
    pong_delay: Duration,
    /// The peer's `Relays::get_own_delay`, from its last pong.
    peer_delay: Option<Duration>,
    /// Since the last pong, the peer has refused a connection or been silent for the detour timeout.
    is_lost: bool,
}

#[derive(Default)]
pub(crate) struct Router {
    node: NodeId,
    grid: Grid,
    /// In `grid`, if it has several dimensions.
    neighbours: Vec<NodeId>,
    relays: Relays,
    channels: FxHashMap<NodeId, Channel>,
    due_channels: Vec<NodeId>,
    /// The oldest first. An entry is stale unless its time is the channel's `deferral_end`.
    deferred_channels: VecDeque<(Timestamp, NodeId)>,
    message_rate: MessageRate,
    /// The message rate from which the node uses `grid`.
    relaying_rate: f64,
    schedule: Schedule,
    /// Whether the node follows `schedule` at present.
    is_scheduled: bool,
}

impl Router {
    pub(crate) fn new(node: NodeId, map: &ClusterMap, config: &Config) -> Self {
        let mut router = Self { node, ..Self::default() };
        router.update_members(map, config);
        router
    }

    pub(crate) fn update_members(&mut self, map: &ClusterMap, config: &Config) {
        let node_count = map.members.len();
        let is_large = node_count > config.relay_threshold;
        let dimension_count = if is_large || config.spans_hosts {
            (node_count.saturating_sub(1).max(1).ilog(SIDE_LENGTH_MAX) + 1).max(1 + u32::from(is_large))
        } else {
            1
        };
        let domains = map.group_members_by_domain();
        self.relays.update_domains(&domains);
        self.grid = Grid::new(domains.concat(), dimension_count);
        self.relaying_rate = if is_large { 0.0 } else { BUSY_MESSAGE_RATE };
        self.channels.values_mut().for_each(|channel| channel.dimension = None);
        self.neighbours.clear();
        for &peer in map.members.keys().filter(|_| dimension_count > 1) {
            if let Some(dimension) = self.grid.find_dimension(self.node, peer) {
                self.channels.entry(peer).or_default().dimension = Some(dimension);
                self.neighbours.push(peer);
            }
        }
    }

    /// Call it when the clock has advanced. Without `may_wait`, no message waits for its phase.
    pub(crate) fn advance_schedule(&mut self, may_wait: bool, now: Timestamp) {
        let is_busy = self.message_rate.get_messages_per_second(now) >= SCHEDULED_MESSAGE_RATE;
        self.is_scheduled = is_busy && may_wait && self.has_relays();
        self.schedule.advance(now);
    }

    fn count_phases_until(&self, channel: &Channel) -> u64 {
        let dimension = channel.dimension.filter(|_| self.is_scheduled);
        dimension.map_or(0, |dimension| self.schedule.count_phases_until(dimension, self.grid.count_dimensions()))
    }

    /// Leaders propose once per cycle, so that their entries share packets and syncs.
    pub(crate) fn may_propose(&self) -> bool {
        !self.is_scheduled || self.schedule.is_cycle_start(self.grid.count_dimensions())
    }

    /// Returns the number of the current phase if the node follows the schedule and its leaders may propose.
    pub(crate) fn get_proposal_phase(&self) -> Option<u64> {
        (self.is_scheduled && self.may_propose()).then(|| self.schedule.get_phase())
    }

    /// Returns the time of the next heartbeat, at most `interval` from `now`. On the schedule, it shares the packets and
    /// the sync of a proposal.
    pub(crate) fn choose_heartbeat_time(&self, interval: Duration, now: Timestamp) -> Timestamp {
        let cycle_start = self.schedule.find_cycle_start(now + interval, self.grid.count_dimensions());
        if self.is_scheduled && cycle_start >= now + interval / 2 { cycle_start } else { now + interval }
    }

    /// Whether a busy node sends through relays.
    pub(crate) fn has_relays(&self) -> bool {
        self.grid.count_dimensions() > 1
    }

    /// Sends `create_body(n)` to the nodes that continue a broadcast, each over `n` dimensions of the grid.
    pub(crate) fn broadcast(&mut self, dimension_count: u8, create_body: impl Fn(u8) -> Body, now: Timestamp) {
        for (target, remaining_count) in self.grid.list_broadcast_targets(self.node, dimension_count) {
            let substitute = (remaining_count > 0 && !self.is_usable_relay(target, now)).then(|| {
                let block = self.grid.get_block(target, remaining_count).iter().copied();
                let candidates = block.filter(|&node| self.is_usable_relay(node, now));
                candidates.min_by_key(|&node| self.relays.share_domain(node, target))
            });
            self.enqueue(substitute.flatten().unwrap_or(target), create_body(remaining_count).into(), now);
        }
    }

    /// How long the node should collect messages for other hosts, so that they share packets.
    pub(crate) fn get_round_duration(&self, now: Timestamp) -> Duration {
        if self.is_scheduled {
            return self.schedule.get_round_end(now) - now;
        }
        let excess_rate = (self.message_rate.get_messages_per_second(now) - BUSY_MESSAGE_RATE).max(0.0);
        ROUND_DURATION_PER_RATE.mul_f64(excess_rate).min(ROUND_DURATION_MAX)
    }

    /// Sends a message of this node. A channel that is silent for `detour_timeout` is avoided even by a longer path.
    pub(crate) fn send(&mut self, destination: NodeId, body: Body, detour_timeout: Duration, now: Timestamp) {
        if self.message_rate.get_messages_per_second(now) < self.relaying_rate
            && self.probe_channel(destination, now) < detour_timeout
        {
            return self.enqueue(destination, body.into(), now);
        }
        self.forward(RelayHeader { source: self.node, destination, relay_count: 0 }, body, detour_timeout, now);
    }

    /// Like `send`, for a message of any node.
    pub(crate) fn forward(&mut self, mut header: RelayHeader, body: Body, detour_timeout: Duration, now: Timestamp) {
        let next_node = self.choose_next_node(&mut header, detour_timeout, now).unwrap_or(header.destination);
        let is_relayed = (header.source, header.destination) != (self.node, next_node);
        let relay = is_relayed.then(|| RelayHeader { relay_count: header.relay_count.saturating_add(1), ..header });
        self.enqueue(next_node, PeerMessage { relay, ..body.into() }, now);
    }

    fn choose_next_node(
        &mut self,
        header: &mut RelayHeader,
        detour_timeout: Duration,
        now: Timestamp,
    ) -> Option<NodeId> {
        if header.relay_count >= RELAY_COUNT_MAX {
            return None;
        }
        let mut next_nodes: SmallVec<[_; 4]> = self.grid.iter_next_nodes(self.node, header.destination).collect();
        next_nodes.retain(|node| *node == header.destination || !self.relays.has_withdrawn(*node, now));
        next_nodes.sort_by_key(|&node| {
            let delay = self.estimate_leg_delay(node, header.destination, now);
            (delay, ![header.source, header.destination].iter().any(|&end| self.relays.share_domain(node, end)))
        });
        let mut least_silent = None;
        for next_node in next_nodes {
            let silence = self.probe_channel(next_node, now);
            if silence < PONG_TIMEOUT {
                return Some(next_node);
            }
            least_silent = least_silent.into_iter().chain([(silence, next_node)]).min();
        }
        if let Some((_, next_node)) = least_silent.filter(|&(silence, _)| silence < detour_timeout) {
            return Some(next_node);
        }
        // The grid has no path, so the destination gets a connection of its own, unless that channel is silent too.
        let next_node = header.destination;
        if self.probe_channel(next_node, now) < detour_timeout {
            return None;
        }
        let detour = self.choose_detour(header, now);
        // The grid would lead from a node outside the line back to the silent channel, so that node is the last relay.
        // From a third domain, it could lead back to one of the two that are cut off from each other.
        if detour.is_some_and(|node| {
            self.grid.find_dimension(node, next_node).is_none()
                && (self.grid.find_dimension(self.node, next_node).is_some()
                    || self.is_in_third_domain(node, next_node))
        }) {
            header.relay_count = RELAY_COUNT_MAX;
        }
        Some(detour.inspect(|&node| _ = self.probe_channel(node, now)).unwrap_or(next_node))
    }

    /// Returns how much later than on the best path a message for `destination` arrives if `next_node` is its first leg.
    fn estimate_leg_delay(&self, next_node: NodeId, destination: NodeId, now: Timestamp) -> Duration {
        let Some(channel) = self.channels.get(&next_node) else { return Duration::ZERO };
        let silence = channel.first_unanswered_ping.map_or(Duration::ZERO, |sent| now - sent);
        let excess_delay = self.relays.estimate_excess_delay(channel.pong_delay.max(silence));
        let phase_delay = SKIPPED_PHASE_DELAY * self.count_phases_until(channel) as u32;
        phase_delay + if next_node == destination { Duration::ZERO } else { excess_delay }
    }

    fn choose_detour(&self, &RelayHeader { source, destination, .. }: &RelayHeader, now: Timestamp) -> Option<NodeId> {
        // The candidates take turns, in case one of them cannot reach the destination either.
        let turn = (self.node.0 as usize + now.0.as_secs() as usize) % self.grid.len();
        let detours = self.grid.iter_detours(self.node, destination, turn);
        let mut detours = detours.filter(|&node| node != source && !self.is_silent(node, now)).peekable();
        let first_detour = detours.peek().copied();
        // A cut often separates whole domains. Their other nodes are then no better than the two ends.
        let mut candidates = detours.take(DETOUR_CANDIDATE_COUNT_MAX);
        candidates
            .find(|&node| self.is_in_third_domain(node, destination) && self.is_usable_relay(node, now))
            .or(first_detour)
    }

    fn is_in_third_domain(&self, node: NodeId, destination: NodeId) -> bool {
        [self.node, destination].iter().all(|&end| !self.relays.share_domain(node, end))
    }

    /// Returns the neighbours that answer pings, and are neither slow nor stopping.
    pub(crate) fn list_neighbours(&self, now: Timestamp) -> Vec<NodeId> {
        self.grid.list_lines(self.node).into_iter().flatten().filter(|&node| self.is_usable_relay(node, now)).collect()
    }

    fn is_usable_relay(&self, node: NodeId, now: Timestamp) -> bool {
        !self.is_silent(node, now) && !self.relays.has_withdrawn(node, now)
    }

    /// Asks the neighbours to relay nothing through this node. It holds while the calls continue.
    pub(crate) fn withdraw_as_relay(&mut self, now: Timestamp) {
        if now >= self.relays.next_withdrawal {
            self.relays.next_withdrawal = now + WITHDRAWAL_INTERVAL;
            for node in self.grid.list_lines(self.node).concat() {
                self.enqueue(node, Body::RelayWithdrawal.into(), now);
            }
        }
    }

    pub(crate) fn record_withdrawal(&mut self, peer: NodeId, now: Timestamp) {
        self.relays.record_withdrawal(peer, now);
    }

    /// Makes the channel to `peer` silent until its next pong.
    pub(crate) fn record_loss(&mut self, peer: NodeId, now: Timestamp) {
        let channel = self.channels.entry(peer).or_default();
        if std::mem::replace(&mut channel.is_lost, true) {
            return;
        }
        self.relays.lost_nodes.push(peer);
        // The messages that this node has relayed to `peer` came from the other dimensions.
        if let Some(dimension) = channel.dimension.filter(|_| channel.first_unanswered_ping.is_some()) {
            let mut lines = self.grid.list_lines(self.node);
            lines.remove(dimension);
            for node in lines.concat() {
                self.enqueue(node, Body::PathLoss(peer).into(), now);
            }
        }
    }

    /// A neighbour may have passed messages of this node to `node` in vain.
    pub(crate) fn record_relay_loss(&mut self, node: NodeId) {
        self.relays.lost_nodes.push(node);
    }

    /// `peer` runs, so its channel may work again. No other message might test that.
    pub(crate) fn record_contact(&mut self, peer: NodeId, now: Timestamp) {
        if self.channels.get(&peer).is_some_and(|channel| channel.is_lost) {
            self.probe_channel(peer, now);
        }
    }

    pub(crate) fn detect_lost_channels(&mut self, detour_timeout: Duration, now: Timestamp) {
        let peers = self.channels.keys().copied().filter(|&peer| self.get_silence(peer, now) >= detour_timeout);
        Vec::from_iter(peers).into_iter().for_each(|peer| self.record_loss(peer, now));
    }

    pub(crate) fn take_lost_nodes(&mut self) -> Vec<NodeId> {
        std::mem::take(&mut self.relays.lost_nodes)
    }

    /// Whether the messages between this node and `peer` may pass, or end at, one of `nodes`.
    pub(crate) fn may_pass_nodes(&self, peer: NodeId, nodes: &[NodeId]) -> bool {
        nodes.iter().any(|&node| node != self.node && self.grid.is_on_path(node, self.node, peer))
    }

    /// A moving average of the time from a ping to its pong.
    pub(crate) fn get_pong_delay(&self) -> Duration {
        self.relays.pong_delay
    }

    pub(crate) fn is_silent(&self, peer: NodeId, now: Timestamp) -> bool {
        self.get_silence(peer, now) >= PONG_TIMEOUT
    }

    /// How long `peer` has owed this node a pong.
    fn get_silence(&self, peer: NodeId, now: Timestamp) -> Duration {
        match self.channels.get(&peer) {
            Some(Channel { is_lost: true, .. }) => Duration::MAX,
            Some(&Channel { first_unanswered_ping: Some(sent), .. }) => now - sent,
            _ => Duration::ZERO,
        }
    }

    /// Sends a ping if one is due, and returns the channel's silence.
    fn probe_channel(&mut self, peer: NodeId, now: Timestamp) -> Duration {
        let channel = self.channels.entry(peer).or_default();
        if now >= channel.next_ping {
            channel.next_ping = now + PING_INTERVAL;
            channel.first_unanswered_ping.get_or_insert(now);
            self.enqueue(peer, Body::Ping(self.schedule.read_clock(now)).into(), now);
        }
        self.get_silence(peer, now)
    }

    pub(crate) fn answer_ping(&mut self, peer: NodeId, peer_clock: Duration, now: Timestamp) {
        self.schedule.observe_clock(peer_clock, now);
        self.record_contact(peer, now);
        self.send_pong(peer, now);
    }

    fn send_pong(&mut self, peer: NodeId, now: Timestamp) {
        let mean_delay_ms = self.relays.get_own_delay().as_millis().try_into().unwrap_or(u16::MAX);
        self.enqueue(peer, Body::Pong { mean_delay_ms }.into(), now);
    }

    pub(crate) fn handle_pong(&mut self, peer: NodeId, mean_delay_ms: u16, now: Timestamp) {
        self.channels.entry(peer).or_default().peer_delay = Some(Duration::from_millis(mean_delay_ms.into()));
        self.record_pong(peer, now);
    }

    /// A run ahead has waited `duration` for this node's thread.
    pub(crate) fn record_queue_delay(&mut self, duration: Duration) {
        self.relays.record_queue_delay(duration);
    }

    /// Returns the neighbour that `seed` selects, if its round trips are much shorter than this node's.
    pub(crate) fn find_faster_neighbour(&self, seed: u64, now: Timestamp) -> Option<NodeId> {
        let node = *self.neighbours.get((seed as usize).checked_rem(self.neighbours.len())?)?;
        let peer_delay = self.channels.get(&node)?.peer_delay?;
        (self.relays.is_much_slower_than(peer_delay) && self.is_usable_relay(node, now)).then_some(node)
    }

    pub(crate) fn record_pong(&mut self, peer: NodeId, now: Timestamp) {
        let channel = self.channels.entry(peer).or_default();
        channel.is_lost = false;
        if let Some(sent) = channel.first_unanswered_ping.take() {
            self.relays.record_pong_delay(now - sent, &mut channel.pong_delay);
        }
    }

    /// Counts a part of a long message from `peer` as the ping and the pong that wait behind it.
    pub(crate) fn record_progress(&mut self, peer: NodeId, now: Timestamp) {
        self.record_pong(peer, now);
        self.send_pong(peer, now);
    }

    fn enqueue(&mut self, peer: NodeId, message: PeerMessage, now: Timestamp) {
        if !message.is_deferrable() {
            self.message_rate.record_message(now);
        }
        let channel = self.channels.entry(peer).or_default();
        if !message.is_deferrable() || channel.pending.len() >= DEFERRED_COUNT_MAX {
            if channel.deferral_end.take().is_some() || channel.pending.is_empty() {
                self.due_channels.push(peer);
            }
        } else if channel.pending.is_empty() {
            self.deferred_channels.push_back((*channel.deferral_end.insert(now + DEFERRAL_TIME), peer));
        }
        channel.has_urgent_message |= message.is_urgent();
        channel.pending.push(message);
    }

    /// Moves the messages that are due to `messages`, channel by channel.
    pub(crate) fn drain_due(&mut self, messages: &mut Vec<(NodeId, PeerMessage)>, now: Timestamp) {
        while let Some(&(end, peer)) = self.deferred_channels.front() {
            let channel = self.channels.get_mut(&peer).expect("channels are never removed");
            if channel.deferral_end == Some(end) {
                if end > now {
                    break;
                }
                channel.deferral_end = None;
                self.due_channels.push(peer);
            }
            self.deferred_channels.pop_front();
        }
        for peer in std::mem::take(&mut self.due_channels) {
            let channel = &self.channels[&peer];
            if !channel.has_urgent_message && self.count_phases_until(channel) > 0 {
                self.due_channels.push(peer);
                continue;
            }
            let channel = self.channels.get_mut(&peer).expect("channels are never removed");
            channel.has_urgent_message = false;
            messages.extend(channel.pending.drain(..).map(|message| (peer, message)));
            channel.pending.shrink_to(PENDING_CAPACITY_MAX);
        }
        if self.is_scheduled {
            self.schedule.use_phase();
        }
    }

    /// When `drain_due` must be called at the latest. With `awaits_next_phase`, the caller has work for that phase.
    pub(crate) fn get_deadline(&self, awaits_next_phase: bool, now: Timestamp) -> Option<Timestamp> {
        if awaits_next_phase || !self.due_channels.is_empty() || !self.may_propose() {
            return Some(self.schedule.get_phase_end(now));
        }
        self.deferred_channels.front().map(|&(end, _)| end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Follows a message while the channel between the nodes `cut` is silent, and returns whether it arrives.
    fn is_delivered(router: &mut Router, source: NodeId, destination: NodeId, cut: [NodeId; 2]) -> bool {
        let (mut header, now) =
            (RelayHeader { source, destination, relay_count: 0 }, Timestamp(Duration::from_secs(9)));
        router.node = source;
        while router.node != destination {
            let peer = cut.iter().position(|&node| node == router.node).map(|index| cut[1 - index]);
            router.channels.clear();
            router.channels.extend(peer.map(|peer| {
                (peer, Channel { first_unanswered_ping: Some(Timestamp::default()), ..Channel::default() })
            }));
            router.due_channels.clear();
            router.deferred_channels.clear();
            router.forward(header, Body::Pong { mean_delay_ms: 0 }, Duration::from_secs(1), now);
            let mut messages = router
                .channels
                .iter()
                .flat_map(|(node, channel)| channel.pending.iter().map(move |message| (*node, message)));
            let (next_node, message) = messages.find(|(_, message)| matches!(message.body, Body::Pong { .. })).unwrap();
            if Some(next_node) == peer {
                return false;
            }
            (header, router.node) = (message.relay.unwrap_or(header), next_node);
        }
        true
    }

    /// In larger grids it cuts one channel of each line, whose other channels are equivalent.
    #[test]
    fn every_cut_path_has_a_detour_in_every_grid() {
        for (node_count, dimension_count) in
            (3..=4000).flat_map(|count| (1..=4).map(move |dimensions| (count, dimensions)))
        {
            let members = Vec::from_iter((1..=node_count).map(NodeId));
            let mut router = Router { grid: Grid::new(members.clone(), dimension_count), ..Router::default() };
            let pairs = || members.iter().flat_map(|&left| members.iter().map(move |&right| [left, right]));
            if node_count <= 23 {
                for (cut, [source, destination]) in
                    pairs().filter(|cut| cut[0] < cut[1]).flat_map(|cut| pairs().map(move |ends| (cut, ends)))
                {
                    assert!(is_delivered(&mut router, source, destination, cut), "{node_count} nodes, {cut:?}");
                }
            } else if dimension_count == (node_count - 1).ilog(SIDE_LENGTH_MAX as u32) + 1 {
                for cut in router.grid.list_first_legs() {
                    assert!(is_delivered(&mut router, cut[0], cut[1], cut), "{node_count} nodes, {cut:?}");
                    assert!(is_delivered(&mut router, cut[1], cut[0], cut), "{node_count} nodes, {cut:?}");
                }
            }
        }
    }

    /// Node N is in zone N % `zone_count`. The router is that of node 1.
    fn create_router(node_count: u32, zone_count: u32) -> Router {
        let create_member = |id: u32| meshvm_protocol::Member {
            address: format!("host{id}:1"),
            failure_domain: (id % zone_count).to_string(),
        };
        let map = ClusterMap::new(Default::default(), (1..=node_count).map(create_member).collect(), Some(1)).unwrap();
        Router::new(NodeId(1), &map, &Config { spans_hosts: true, ..Config::default() })
    }

    fn choose_first_leg(router: &mut Router, destination: NodeId, now: Timestamp) -> NodeId {
        let mut header = RelayHeader { source: router.node, destination, relay_count: 0 };
        router.choose_next_node(&mut header, Duration::from_secs(1), now).unwrap_or(destination)
    }

    #[test]
    fn heartbeats_of_a_scheduled_node_are_in_proposal_phases_and_never_later_than_the_interval() {
        let (mut router, interval) = (create_router(400, 3), Duration::from_millis(100));
        let mut now = Timestamp(Duration::from_micros(7_001_234));
        router.schedule.observe_clock(Duration::from_micros(9_004_321), now);
        assert_eq!(router.choose_heartbeat_time(interval, now), now + interval);
        router.is_scheduled = true;
        for delay_ms in 0..48 {
            now = now + Duration::from_millis(delay_ms);
            let time = router.choose_heartbeat_time(interval, now);
            assert!((interval * 3 / 4..=interval).contains(&(time - now)), "{time:?} after {now:?}");
            router.schedule.advance(Timestamp(time.0 - Duration::from_micros(1)));
            router.schedule.advance(time);
            assert!(router.get_proposal_phase().is_some(), "{time:?}");
            assert!(router.choose_heartbeat_time(interval / 10, now) >= now + interval / 20);
            now = time;
        }
    }

    #[test]
    fn few_relays_are_outside_the_zones_of_both_ends() {
        let (mut router, mut relay_count, mut foreign_count) = (create_router(400, 3), 0, 0);
        for (source, destination) in (1..=400).step_by(7).flat_map(|source| (1..=400).map(move |id| (source, id))) {
            let mut header = RelayHeader { source: NodeId(source), destination: NodeId(destination), relay_count: 0 };
            router.node = header.source;
            while let Some(node) = router.choose_next_node(&mut header, Duration::MAX, Timestamp::default())
                && node != header.destination
            {
                router.node = node;
                relay_count += 1;
                foreign_count += u32::from(![source % 3, destination % 3].contains(&(node.0 % 3)));
            }
        }
        assert!(relay_count > 20_000 && 50 * foreign_count < relay_count, "{foreign_count} of {relay_count}");
    }

    #[test]
    fn refused_or_withdrawn_relay_is_avoided_at_once_and_only_for_a_time() {
        let (now, destination) = (Timestamp::default(), NodeId(6));
        let mut router = create_router(16, 1);
        assert_eq!(choose_first_leg(&mut router, destination, now), NodeId(2));
        router.record_loss(NodeId(2), now);
        assert_eq!(choose_first_leg(&mut router, destination, now), NodeId(5));
        let lost_nodes = router.take_lost_nodes();
        assert_eq!([2, 6, 7].map(|id| router.may_pass_nodes(NodeId(id), &lost_nodes)), [true, true, false]);
        router.record_withdrawal(NodeId(5), now);
        assert_eq!(choose_first_leg(&mut router, destination, now), destination);
        assert_eq!(choose_first_leg(&mut router, NodeId(5), now), NodeId(5));
        router.record_pong(NodeId(5), now);
        assert_eq!(choose_first_leg(&mut router, destination, now + Duration::from_secs(3)), NodeId(5));
    }

    #[test]
    fn relay_with_late_pongs_is_avoided_until_they_are_timely_again() {
        let (mut router, mut now) = (create_router(16, 1), Timestamp::default());
        // Node 2 is the preferred relay to node 6, and its pongs never take long enough for a silence.
        for (delay_ms, expected) in [(30, 2), (140, 5), (30, 2)] {
            for _ in 0..10 {
                for (node, delay_ms) in [(2, delay_ms), (3, 30), (4, 30), (5, 30), (9, 30)] {
                    router.probe_channel(NodeId(node), now);
                    router.record_pong(NodeId(node), now + Duration::from_millis(delay_ms));
                }
                now = now + Duration::from_millis(200);
            }
            assert_eq!(choose_first_leg(&mut router, NodeId(6), now), NodeId(expected), "{delay_ms} ms");
            assert_eq!(choose_first_leg(&mut router, NodeId(2), now), NodeId(2));
            [2, 5].into_iter().for_each(|node| router.record_pong(NodeId(node), now));
        }
    }

    #[test]
    fn only_a_node_that_is_much_slower_than_its_neighbour_finds_it_faster() {
        let now = Timestamp::default();
        for (queue_delay_ms, peer_delay_ms, expected) in [(0, 0, None), (90, 40, Some(NodeId(2))), (90, 80, None)] {
            let mut router = create_router(16, 1);
            router.handle_pong(NodeId(2), peer_delay_ms, now);
            (0..200).for_each(|_| router.record_queue_delay(Duration::from_millis(queue_delay_ms)));
            // The second neighbour has not answered yet.
            assert_eq!([0, 1].map(|seed| router.find_faster_neighbour(seed, now)), [expected, None]);
        }
    }

    #[test]
    fn broadcast_enters_a_row_through_another_node_if_the_neighbour_is_lost() {
        let (now, mut router, mut messages) = (Timestamp::default(), create_router(16, 1), Vec::new());
        router.record_loss(NodeId(5), now);
        router.broadcast(u8::MAX, |_| Body::FindLeader(meshvm_protocol::ShardId::METADATA), now);
        router.drain_due(&mut messages, now);
        assert_eq!(Vec::from_iter(messages.iter().map(|(node, _)| node.0)), [2, 3, 4, 6, 9, 13]);
    }
}
