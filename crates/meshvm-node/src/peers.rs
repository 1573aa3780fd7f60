//! Sends messages to peers: one queue, one task and at most one connection per peer and lane, created on first use.
//!
//! A connection carries messages in one direction. Messages are dropped when their queue is full or their peer is
//! unreachable; the protocol repeats what matters.

use std::io;
use std::mem;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use meshvm_core::{Lane, PeerMessage};
use meshvm_protocol::{ClusterId, ClusterMap, NodeId, NodeStatus};
use meshvm_transport::{Credentials, FrameReader, FrameWriter, PeerHello, TransportError, connect_to_peer};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio::time::{Instant, interval_at, sleep};

use crate::NodeOptions;
use crate::fault_injection::BlockedPeers;
use crate::inbox::{Event, Inbox};
use crate::io_runtime::Spawner;
use crate::metrics::Metrics;
use crate::options::is_same_host;
use crate::peer_frame::PeerFrame;
use crate::quota::{OutboundLimits, OutboundQuota};

pub(crate) const LANE_COUNT: usize = 2;
const RECONNECT_DELAY_MIN: Duration = Duration::from_millis(10);
const RECONNECT_DELAY_MAX: Duration = Duration::from_millis(200);
/// How long data may stay unacknowledged before the connection is replaced, to end TCP's retransmission backoff.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(2);
/// On the transfer lane, both grow by their own value per this many nodes, up to `BACKOFF_FACTOR_MAX`. Otherwise the
/// handshakes of all its peers keep an overloaded node from recovering (journal/scale.md).
const NODES_PER_BACKOFF_FACTOR: usize = 32;
const BACKOFF_FACTOR_MAX: usize = 10;
const TRANSFER_LANE: u8 = 1;
/// A connection is closed after it has been unused for one to two of these intervals.
const IDLE_INTERVAL: Duration = Duration::from_secs(300);

#[derive(Default)]
struct Batch {
    messages: Vec<PeerMessage>,
    reserved_bytes: usize,
}

struct Link {
    quota: Arc<OutboundQuota>,
    pending: Batch,
    batches: mpsc::UnboundedSender<Batch>,
}

/// What all links share.
struct LinkContext {
    node: NodeId,
    cluster_id: ClusterId,
    /// Of all members since the start. A removed node keeps its entry, so that it can be told of its removal.
    addresses: Mutex<FxHashMap<NodeId, String>>,
    credentials: Option<Credentials>,
    compresses_transfers: bool,
    blocked_peers: Option<BlockedPeers>,
    inbox: Inbox,
    metrics: Arc<Metrics>,
    spawner: Arc<Spawner>,
}

/// The side of the links that the core's thread uses.
pub(crate) struct PeerLinks {
    context: Arc<LinkContext>,
    lane_limits: [Arc<OutboundLimits>; LANE_COUNT],
    links: FxHashMap<(NodeId, u8), Link>,
    due_links: Vec<(NodeId, u8)>,
    map_version: Option<u64>,
    /// By kind, relayed messages included.
    message_counts: FxHashMap<&'static str, u64>,
}

impl PeerLinks {
    pub(crate) fn new(options: &NodeOptions, inbox: Inbox, metrics: Arc<Metrics>, spawner: Arc<Spawner>) -> Self {
        let context = LinkContext {
            node: options.node,
            cluster_id: options.map.cluster_id,
            addresses: Mutex::default(),
            credentials: options.credentials.clone(),
            compresses_transfers: options.compresses_transfers,
            blocked_peers: options.blocked_peers_file.clone().map(BlockedPeers::watch_file),
            inbox,
            metrics,
            spawner,
        };
        // Most queued payloads share their memory with a ghost or a log entry that the core has counted already.
        let budget_bytes = options.config.memory_budget_bytes;
        let lane_limits = [(); LANE_COUNT].map(|()| OutboundLimits::new(budget_bytes / 16, budget_bytes / 4));
        Self {
            context: Arc::new(context),
            lane_limits,
            links: FxHashMap::default(),
            due_links: Vec::new(),
            map_version: None,
            message_counts: FxHashMap::default(),
        }
    }

    fn enqueue(&mut self, peer: NodeId, message: PeerMessage) {
        let lane = match message.lane() {
            Lane::Consensus => 0,
            Lane::Transfer => TRANSFER_LANE,
        };
        let limits = &self.lane_limits[usize::from(lane)];
        let link = self.links.entry((peer, lane)).or_insert_with(|| start_link(&self.context, peer, lane, limits));
        let bytes = size_of_val(&message) + message.estimate_bytes();
        if !link.quota.try_reserve(bytes) {
            return self.context.metrics.messages_dropped.add(1);
        }
        if link.pending.messages.is_empty() {
            self.due_links.push((peer, lane));
        }
        *self.message_counts.entry(message.kind()).or_default() += 1;
        link.pending.messages.push(message);
        link.pending.reserved_bytes += bytes;
    }

    pub(crate) fn update_members(&mut self, map: &ClusterMap) {
        if self.map_version.replace(map.version) != Some(map.version) {
            let addresses = map.members.iter().map(|(&node, member)| (node, member.address.clone()));
            self.context.addresses.lock().expect("no thread panics with the lock").extend(addresses);
        }
    }

    pub(crate) fn extend_status(&self, status: &mut NodeStatus) {
        status
            .counters
            .extend(self.message_counts.iter().map(|(kind, &count)| (format!("{kind}_messages_sent"), count)));
    }

    /// Queues one batch per link.
    pub(crate) fn send(&mut self, messages: impl Iterator<Item = (NodeId, PeerMessage)>) {
        messages.for_each(|(peer, message)| self.enqueue(peer, message));
        self.due_links.sort_by_key(|&(_, lane)| lane);
        for key in self.due_links.drain(..) {
            let link = self.links.get_mut(&key).expect("links are never removed");
            // The task ends only with the runtime.
            let _ = link.batches.send(mem::take(&mut link.pending));
        }
    }
}

fn start_link(context: &Arc<LinkContext>, peer: NodeId, lane: u8, limits: &Arc<OutboundLimits>) -> Link {
    let (batches, receiver) = mpsc::unbounded_channel();
    let quota = OutboundQuota::new(limits.clone());
    let task =
        LinkTask { context: context.clone(), peer, lane, quota: quota.clone(), batches: receiver, compresses: false };
    context.spawner.spawn(task.run());
    Link { quota, pending: Batch::default(), batches }
}

struct LinkTask {
    context: Arc<LinkContext>,
    peer: NodeId,
    lane: u8,
    quota: Arc<OutboundQuota>,
    batches: mpsc::UnboundedReceiver<Batch>,
    compresses: bool,
}

impl LinkTask {
    async fn run(mut self) {
        let mut failure_count = 0;
        while let Some(batch) = self.batches.recv().await {
            if self.is_blocked() {
                self.discard_batch(batch);
                continue;
            }
            let error = match self.open_connection().await {
                Ok((reader, writer)) => {
                    failure_count = 0;
                    self.compresses = self.context.compresses_transfers && self.is_on_other_host();
                    let Err(error) = self.send_until_idle(reader, writer, batch).await else { continue };
                    error
                }
                Err(error) => {
                    self.discard_batch(batch);
                    while let Ok(batch) = self.batches.try_recv() {
                        self.discard_batch(batch);
                    }
                    error
                }
            };
            self.report_failure(&error, failure_count);
            let delay = (RECONNECT_DELAY_MIN * (1 << failure_count.min(8))).min(RECONNECT_DELAY_MAX);
            sleep(delay * self.get_backoff_factor()).await;
            failure_count += 1;
        }
    }

    fn get_backoff_factor(&self) -> u32 {
        let node_count = self.context.addresses.lock().expect("no thread panics with the lock").len();
        let factor = (node_count / NODES_PER_BACKOFF_FACTOR).clamp(1, BACKOFF_FACTOR_MAX);
        if self.lane == TRANSFER_LANE { factor as u32 } else { 1 }
    }

    fn is_on_other_host(&self) -> bool {
        let addresses = self.context.addresses.lock().expect("no thread panics with the lock");
        let pair = addresses.get(&self.context.node).zip(addresses.get(&self.peer));
        pair.is_some_and(|(own_address, address)| !is_same_host(own_address, address))
    }

    async fn open_connection(&self) -> Result<(FrameReader, FrameWriter), TransportError> {
        let LinkContext { node, cluster_id, addresses, credentials, metrics, .. } = &*self.context;
        let unknown_peer = || TransportError::Refused(format!("node {} is not a member of the cluster", self.peer));
        let address = addresses.lock().expect("no thread panics with the lock").get(&self.peer).cloned();
        let address = &address.ok_or_else(unknown_peer)?;
        let hello = PeerHello { cluster_id: *cluster_id, source: *node, destination: self.peer, lane: self.lane };
        let timeout = ACKNOWLEDGEMENT_TIMEOUT * self.get_backoff_factor();
        let connection = Box::pin(connect_to_peer(address, hello, timeout, credentials.as_ref())).await?;
        metrics.peer_connections_opened.add(1);
        Ok(connection)
    }

    async fn send_until_idle(
        &mut self,
        mut reader: FrameReader,
        mut writer: FrameWriter,
        first_batch: Batch,
    ) -> Result<(), TransportError> {
        let mut idle_timer = interval_at(Instant::now() + IDLE_INTERVAL, IDLE_INTERVAL);
        idle_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        self.write_batch(&mut writer, first_batch).await?;
        let mut was_used = true;
        loop {
            tokio::select! {
                biased;
                batch = self.batches.recv() => {
                    let Some(batch) = batch else { return Ok(()) };
                    self.write_batch(&mut writer, batch).await?;
                    was_used = true;
                }
                // The peer sends nothing here, so this only notices the end of the connection.
                result = reader.fill_buffer() => {
                    return result.and(Err(TransportError::Malformed("data on a one-way connection".into())));
                }
                _ = idle_timer.tick() => if !mem::take(&mut was_used) { return Ok(()) },
            }
        }
    }

    /// Leaves the last frames buffered if another batch follows.
    async fn write_batch(&self, writer: &mut FrameWriter, batch: Batch) -> Result<(), TransportError> {
        if self.is_blocked() {
            self.discard_batch(batch);
        } else {
            let result = self.write_messages(writer, batch.messages).await;
            self.quota.release(batch.reserved_bytes);
            result?;
        }
        if self.batches.is_empty() { writer.flush().await } else { Ok(()) }
    }

    async fn write_messages(&self, writer: &mut FrameWriter, messages: Vec<PeerMessage>) -> Result<(), TransportError> {
        let (message_count, mut byte_count) = (messages.len(), 0);
        for message in messages {
            let kind = message.kind();
            match writer.push(&if self.compresses { PeerFrame::compress(message) } else { PeerFrame::Plain(message) }) {
                Ok(length) => byte_count += length,
                Err(error) => tracing::error!("cannot send {kind} to node {}: {error}", self.peer),
            }
            if writer.is_full() {
                writer.flush().await?;
            }
        }
        self.context.metrics.messages_sent.add(message_count);
        self.context.metrics.network_bytes_sent.add(byte_count);
        Ok(())
    }

    fn discard_batch(&self, batch: Batch) {
        self.quota.release(batch.reserved_bytes);
        self.context.metrics.messages_dropped.add(batch.messages.len());
    }

    fn is_blocked(&self) -> bool {
        self.context.blocked_peers.as_ref().is_some_and(|peers| peers.contains(self.peer))
    }

    fn report_failure(&self, error: &TransportError, earlier_failure_count: u64) {
        // A timeout or a local error is no evidence that the peer's process is gone.
        let is_peer_gone = match error {
            TransportError::Io(cause) => matches!(
                cause.kind(),
                io::ErrorKind::ConnectionRefused | io::ErrorKind::ConnectionReset | io::ErrorKind::BrokenPipe
            ),
            _ => true,
        };
        if is_peer_gone && !self.is_blocked() {
            self.context.inbox.push(Event::PeerUnreachable(self.peer));
        }
        if error.is_protocol_violation() && (earlier_failure_count + 1).is_power_of_two() {
            tracing::warn!("cannot send to node {}: {error}", self.peer);
        } else if earlier_failure_count == 0 {
            tracing::info!("cannot send to node {} on lane {}: {error}", self.peer, self.lane);
        }
    }
}
