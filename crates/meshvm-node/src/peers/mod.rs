//! The channels to peers: one queue and one task per peer and lane, created on first use.
//!
//! Messages are dropped when their queue is full or their peer is unreachable; the protocol repeats what matters.

mod channel_task;
mod connection;
mod frame;
mod keepalive;

use std::mem;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use meshvm_core::{Lane, PeerMessage};
use meshvm_protocol::{ClusterId, ClusterMap, NodeId, NodeStatus};
use meshvm_transport::{Credentials, FrameReader, FrameWriter, PeerHello};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;

use self::channel_task::start_channel;
use self::connection::Connection;
use self::keepalive::KeepaliveSchedule;
pub(crate) use self::keepalive::KeepaliveThread;
use crate::NodeOptions;
use crate::fault_injection::BlockedPeers;
use crate::inbox::Inbox;
use crate::metrics::Metrics;
use crate::quota::{InboundQuota, OutboundLimits, OutboundQuota};

pub(crate) const LANE_COUNT: usize = 4;
const CONSENSUS_LANE: u8 = 0;
const TRANSFER_LANE: u8 = 1;
/// The decoded messages of one lane that may wait for the core's thread.
const INBOUND_BYTES_MAX: usize = 8 << 20;
/// A smaller message is queued even if the queue has it already.
const DEDUPLICATED_BYTES_MIN: usize = 64 << 10;
const CONNECTION_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Batch {
    messages: Vec<PeerMessage>,
    reserved_bytes: usize,
    repetition_keys: Vec<Arc<u64>>,
}

struct Channel {
    quota: Arc<OutboundQuota>,
    pending: Batch,
    /// The `repetition_keys` of the batches that are not yet written or discarded.
    queued_keys: Vec<Weak<u64>>,
    batches: mpsc::UnboundedSender<Batch>,
    accepted_connections: mpsc::UnboundedSender<Connection>,
}

/// What all channels share.
struct ChannelContext {
    node: NodeId,
    cluster_id: ClusterId,
    /// Of all members since the start. A removed node keeps its entry, so that it can be told of its removal.
    addresses: Arc<Mutex<FxHashMap<NodeId, String>>>,
    credentials: Option<Credentials>,
    compresses_transfers: bool,
    blocked_peers: Option<BlockedPeers>,
    inbound_quotas: [InboundQuota; LANE_COUNT],
    outbound_limits: [Arc<OutboundLimits>; LANE_COUNT],
    keepalive_schedule: Arc<KeepaliveSchedule>,
    inbox: Inbox,
    metrics: Arc<Metrics>,
}

impl ChannelContext {
    fn lock_addresses(&self) -> MutexGuard<'_, FxHashMap<NodeId, String>> {
        self.addresses.lock().expect("no thread panics with the lock")
    }

    fn get_address(&self, node: NodeId) -> Option<String> {
        self.lock_addresses().get(&node).cloned()
    }
}

/// The side of the channels that the core's thread uses.
pub(crate) struct PeerChannels {
    context: Arc<ChannelContext>,
    channels: FxHashMap<(NodeId, u8), Channel>,
    due_channels: Vec<(NodeId, u8)>,
    next_connection_checks: FxHashMap<NodeId, Instant>,
    next_neighbour_check: Instant,
    map_version: Option<u64>,
    /// By kind, relayed messages included.
    message_counts: FxHashMap<&'static str, u64>,
}

impl PeerChannels {
    pub(crate) fn new(options: &NodeOptions, inbox: Inbox, metrics: Arc<Metrics>) -> Self {
        let budget_bytes = options.config.memory_budget_bytes;
        let context = ChannelContext {
            node: options.node,
            cluster_id: options.map.cluster_id,
            addresses: Arc::default(),
            credentials: options.credentials.clone(),
            compresses_transfers: options.config.compresses_transfers,
            blocked_peers: options.blocked_peers_file.clone().map(BlockedPeers::watch_file),
            inbound_quotas: [(); LANE_COUNT].map(|()| InboundQuota::new(INBOUND_BYTES_MAX)),
            // Most queued payloads share their memory with a ghost or a log entry that the core has counted already.
            outbound_limits: [(); LANE_COUNT].map(|()| OutboundLimits::new(budget_bytes / 16, budget_bytes / 4, 0)),
            keepalive_schedule: Arc::new(KeepaliveSchedule::new(options.config.heartbeat_interval)),
            inbox,
            metrics,
        };
        Self::from_context(Arc::new(context))
    }

    fn from_context(context: Arc<ChannelContext>) -> Self {
        Self {
            context,
            channels: FxHashMap::default(),
            due_channels: Vec::new(),
            next_connection_checks: FxHashMap::default(),
            next_neighbour_check: Instant::now(),
            map_version: None,
            message_counts: FxHashMap::default(),
        }
    }

    /// Takes a connection that a peer has opened on a valid lane.
    pub(crate) fn add_connection(&mut self, hello: PeerHello, halves: (FrameReader, FrameWriter)) {
        let PeerHello { source: peer, lane, .. } = hello;
        let channel = self.channels.entry((peer, lane)).or_insert_with(|| start_channel(&self.context, peer, lane));
        let _ = channel.accepted_connections.send(Connection::start(peer, lane, halves, &self.context));
    }

    /// Keeps the transfer lanes to the nodes of `list_neighbours` open, so that a job waits for no handshake.
    pub(crate) fn connect_neighbours(&mut self, list_neighbours: impl FnOnce() -> Vec<NodeId>) {
        let now = Instant::now();
        if now >= self.next_neighbour_check {
            self.next_neighbour_check = now + CONNECTION_CHECK_INTERVAL;
            list_neighbours().into_iter().for_each(|peer| self.ensure_transfer_connection(peer));
        }
    }

    fn ensure_transfer_connection(&mut self, peer: NodeId) {
        // The intervals differ so that usually only one of the two nodes connects.
        let (now, interval) = (Instant::now(), CONNECTION_CHECK_INTERVAL * (1 + u32::from(self.context.node > peer)));
        let next_check = self.next_connection_checks.entry(peer).or_insert(now + interval);
        if now >= *next_check {
            *next_check = now + interval;
            let create_channel = || start_channel(&self.context, peer, TRANSFER_LANE);
            let _ = self
                .channels
                .entry((peer, TRANSFER_LANE))
                .or_insert_with(create_channel)
                .batches
                .send(Batch::default());
        }
    }

    fn enqueue(&mut self, peer: NodeId, message: PeerMessage) {
        // Otherwise a leader that accepts no new connection would keep its shards, and get no request or state.
        if message.count_heartbeat_intervals().is_some() {
            self.ensure_transfer_connection(peer);
        }
        let lane = match message.lane() {
            Lane::Consensus => CONSENSUS_LANE,
            Lane::Transfer => TRANSFER_LANE,
            Lane::Keepalive => 2,
            Lane::Bypass => 3,
        };
        let channel = self.channels.entry((peer, lane)).or_insert_with(|| start_channel(&self.context, peer, lane));
        let bytes = size_of_val(&message) + message.estimate_bytes();
        let key = (bytes >= DEDUPLICATED_BYTES_MIN).then(|| message.compute_repetition_key()).flatten().map(Arc::new);
        let is_queued = key.is_some() && channel.queued_keys.iter().any(|queued_key| queued_key.upgrade() == key);
        if is_queued || !channel.quota.try_reserve(bytes) {
            return self.context.metrics.messages_dropped.add(1);
        }
        if let Some(key) = key {
            channel.queued_keys.retain(|queued_key| queued_key.strong_count() > 0);
            channel.queued_keys.push(Arc::downgrade(&key));
            channel.pending.repetition_keys.push(key);
        }
        if channel.pending.messages.is_empty() {
            self.due_channels.push((peer, lane));
        }
        *self.message_counts.entry(message.kind()).or_default() += 1;
        channel.pending.messages.push(message);
        channel.pending.reserved_bytes += bytes;
    }

    pub(crate) fn update_members(&mut self, map: &ClusterMap) {
        if self.map_version.replace(map.version) != Some(map.version) {
            let addresses = map.members.iter().map(|(&node, member)| (node, member.address.clone()));
            self.context.lock_addresses().extend(addresses);
        }
    }

    pub(crate) fn extend_status(&self, status: &mut NodeStatus) {
        status
            .counters
            .extend(self.message_counts.iter().map(|(kind, &count)| (format!("{kind}_messages_sent"), count)));
    }

    /// Queues one batch per channel.
    pub(crate) fn send(&mut self, messages: impl Iterator<Item = (NodeId, PeerMessage)>) {
        messages.for_each(|(peer, message)| self.enqueue(peer, message));
        self.due_channels.sort_by_key(|&(_, lane)| lane);
        for key in self.due_channels.drain(..) {
            let channel = self.channels.get_mut(&key).expect("channels are never removed");
            // The task ends only with the runtime.
            let _ = channel.batches.send(mem::take(&mut channel.pending));
        }
    }
}

#[cfg(test)]
mod tests {
    use meshvm_protocol::Member;

    use super::*;

    fn create_channels() -> PeerChannels {
        let members = (0..3).map(|port| Member { address: format!("a:{port}"), failure_domain: String::new() });
        let map = ClusterMap::new(ClusterId(1), members.collect(), None).unwrap();
        // Without `update_members` the channels have no addresses, so their tasks discard each batch.
        PeerChannels::new(&NodeOptions::new("".into(), NodeId(1), map), Inbox::new().0, Arc::default())
    }

    #[tokio::test]
    async fn keepalives_are_due_while_a_consensus_write_is_blocked() {
        let (mut channels, (stream, _unread_stream)) = (create_channels(), tokio::io::duplex(1));
        let (reader, writer) = tokio::io::split(stream);
        let hello =
            PeerHello { cluster_id: ClusterId(1), source: NodeId(2), destination: NodeId(1), lane: CONSENSUS_LANE };
        channels.add_connection(hello, (FrameReader::new(Box::new(reader)), FrameWriter::new(Box::new(writer))));
        let batch = Batch { messages: vec![PeerMessage::wrap_test_data("data".into())], ..Batch::default() };
        channels.channels[&(NodeId(2), CONSENSUS_LANE)].batches.send(batch).unwrap();
        let wait_for_keepalive = async {
            while channels.context.keepalive_schedule.poll_peers(Instant::now().into()).0 != [NodeId(2)] {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(10), wait_for_keepalive).await.expect("no keepalive is due");
    }

    #[tokio::test]
    async fn large_message_is_queued_once_per_channel_until_it_has_left_the_queue() {
        let mut channels = create_channels();
        let message = PeerMessage::wrap_test_data(vec![0; DEDUPLICATED_BYTES_MIN].into());
        for peer in [2, 2, 3, 2] {
            channels.send([(NodeId(peer), message.clone())].into_iter());
        }
        assert_eq!(channels.message_counts[message.kind()], 2);
        while channels.channels[&(NodeId(2), TRANSFER_LANE)].queued_keys[0].strong_count() > 0 {
            tokio::task::yield_now().await;
        }
        channels.send([(NodeId(2), message.clone())].into_iter());
        assert_eq!(channels.message_counts[message.kind()], 3);
    }
}
