//! The task that writes the messages for one peer and lane, on a connection that either node has opened.

use std::io;
use std::mem;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use meshvm_core::{PeerMessage, STALL_TIMEOUT};
use meshvm_protocol::NodeId;
use meshvm_transport::{FrameWriter, PeerHello, TransportError, connect_to_peer};
use tokio::sync::mpsc;
use tokio::time::{Instant, interval_at, timeout};

use super::connection::Connection;
use super::frame::PeerFrame;
use super::{Batch, CONSENSUS_LANE, Channel, ChannelContext, TRANSFER_LANE};
use crate::inbox::Event;
use crate::options::is_same_host;
use crate::quota::OutboundQuota;

const RECONNECT_DELAY_MIN: Duration = Duration::from_millis(10);
const RECONNECT_DELAY_MAX: Duration = Duration::from_millis(200);
/// How long data may stay unacknowledged before the connection is replaced, to end TCP's retransmission backoff.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(2);
/// On the transfer lane, both grow by their own value per this many nodes, up to `BACKOFF_FACTOR_MAX`. Otherwise the
/// handshakes of all its peers keep an overloaded node from recovering (journal/decisions/scale.md).
const NODES_PER_BACKOFF_FACTOR: usize = 32;
const BACKOFF_FACTOR_MAX: usize = 10;
/// A connection is closed after it has been unused for one to two of these intervals.
const IDLE_INTERVAL: Duration = Duration::from_secs(300);

struct ChannelTask {
    context: Arc<ChannelContext>,
    peer: NodeId,
    lane: u8,
    quota: Arc<OutboundQuota>,
    batches: mpsc::UnboundedReceiver<Batch>,
    accepted_connections: mpsc::UnboundedReceiver<Connection>,
    /// The one that the node with the lower id has opened, which both prefer, and the other node's.
    connections: [Option<Connection>; 2],
    compresses: bool,
    failure_count: u64,
}

pub(super) fn start_channel(context: &Arc<ChannelContext>, peer: NodeId, lane: u8) -> Channel {
    let (batch_sender, batches) = mpsc::unbounded_channel();
    let (connection_sender, accepted_connections) = mpsc::unbounded_channel();
    let quota = OutboundQuota::new(context.outbound_limits[usize::from(lane)].clone());
    let task = ChannelTask {
        context: context.clone(),
        peer,
        lane,
        quota: quota.clone(),
        batches,
        accepted_connections,
        connections: [None, None],
        compresses: false,
        failure_count: 0,
    };
    tokio::spawn(task.run());
    Channel {
        quota,
        pending: Batch::default(),
        queued_keys: Vec::new(),
        batches: batch_sender,
        accepted_connections: connection_sender,
    }
}

impl ChannelTask {
    async fn run(mut self) {
        let mut idle_timer = interval_at(Instant::now() + IDLE_INTERVAL, IDLE_INTERVAL);
        idle_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut was_used = false;
        loop {
            let [first, second] = &mut self.connections;
            let error = tokio::select! {
                biased;
                Some(connection) = self.accepted_connections.recv() => {
                    self.add_connection(self.peer, connection);
                    continue;
                }
                error = Connection::remove_on_failure(first) => error,
                error = Connection::remove_on_failure(second) => error,
                batch = self.batches.recv() => {
                    let Some(batch) = batch else { return };
                    was_used = true;
                    let Err(error) = self.send_batch(batch).await else { continue };
                    error
                }
                _ = idle_timer.tick() => {
                    if !mem::take(&mut was_used) {
                        self.connections = [None, None];
                    }
                    continue;
                }
            };
            self.log_failure(&error);
            // A refused connection shows at once that the peer's process is gone.
            if self.lane != TRANSFER_LANE && was_used {
                self.ensure_connection().await;
            }
        }
    }

    fn add_connection(&mut self, initiator: NodeId, connection: Connection) {
        self.connections[usize::from(initiator != self.peer.min(self.context.node))] = Some(connection);
        let addresses = self.context.get_address(self.context.node).zip(self.context.get_address(self.peer));
        let is_on_other_host = addresses.is_some_and(|(own_address, address)| !is_same_host(&own_address, &address));
        (self.compresses, self.failure_count) = (self.context.compresses_transfers && is_on_other_host, 0);
    }

    /// Opens a connection unless there is one. After a failure, it drops the queued batches, waits, and returns `false`.
    async fn ensure_connection(&mut self) -> bool {
        if self.context.blocked_peers.as_ref().is_some_and(|peers| peers.contains(self.peer)) {
            return false;
        }
        if self.connections.iter().any(Option::is_some) {
            return true;
        }
        let Err(error) = Box::pin(self.open_connection()).await else { return true };
        // A timeout or a local error is no evidence that the peer's process is gone.
        let is_peer_gone = match &error {
            TransportError::Io(cause) => matches!(
                cause.kind(),
                io::ErrorKind::ConnectionRefused | io::ErrorKind::ConnectionReset | io::ErrorKind::BrokenPipe
            ),
            _ => true,
        };
        if is_peer_gone {
            let create_event = if self.lane == TRANSFER_LANE { Event::TransferRefused } else { Event::PeerUnreachable };
            self.context.inbox.push(create_event(self.peer));
        }
        self.log_failure(&error);
        while let Ok(batch) = self.batches.try_recv() {
            self.discard_batch(batch);
        }
        let delay = (RECONNECT_DELAY_MIN * (1 << self.failure_count.min(8))).min(RECONNECT_DELAY_MAX);
        self.failure_count += 1;
        if let Ok(Some(connection)) = timeout(delay * self.get_backoff_factor(), self.accepted_connections.recv()).await
        {
            self.add_connection(self.peer, connection);
        }
        false
    }

    fn get_backoff_factor(&self) -> u32 {
        let factor = (self.context.lock_addresses().len() / NODES_PER_BACKOFF_FACTOR).clamp(1, BACKOFF_FACTOR_MAX);
        if self.lane == TRANSFER_LANE { factor as u32 } else { 1 }
    }

    async fn open_connection(&mut self) -> Result<(), TransportError> {
        let ChannelContext { node, cluster_id, credentials, metrics, .. } = &*self.context;
        let unknown_peer = || TransportError::Refused(format!("node {} is not a member of the cluster", self.peer));
        let address = self.context.get_address(self.peer).ok_or_else(unknown_peer)?;
        let hello = PeerHello { cluster_id: *cluster_id, source: *node, destination: self.peer, lane: self.lane };
        let timeout = ACKNOWLEDGEMENT_TIMEOUT * self.get_backoff_factor();
        let halves = connect_to_peer(&address, hello, timeout, credentials.as_ref()).await?;
        metrics.peer_connections_opened.add(1);
        self.add_connection(*node, Connection::start(self.peer, self.lane, halves, &self.context));
        Ok(())
    }

    /// Leaves the last frames buffered if another batch follows.
    async fn send_batch(&mut self, batch: Batch) -> Result<(), TransportError> {
        if !self.ensure_connection().await {
            self.discard_batch(batch);
            return Ok(());
        }
        let index = usize::from(self.connections[0].is_none());
        if index == 0 {
            self.copy_refusals(&batch.messages).await;
        }
        let mut connection = self.connections[index].take().expect("a connection is open");
        let result = self.write_messages(&mut connection.writer, batch.messages).await;
        self.quota.release(batch.reserved_bytes);
        result.map(|()| self.connections[index] = Some(connection))
    }

    /// A superseded process is not at the peer's address, so only the connection that it has opened reaches it.
    async fn copy_refusals(&mut self, messages: &[PeerMessage]) {
        let refusals: Vec<_> = messages.iter().filter(|message| message.is_for_every_process()).cloned().collect();
        if let Some(mut connection) = self.connections[1].take_if(|_| !refusals.is_empty())
            && self.write_messages(&mut connection.writer, refusals).await.is_ok()
            && connection.writer.flush().await.is_ok()
        {
            self.connections[1] = Some(connection);
        }
    }

    async fn write_messages(
        &mut self,
        writer: &mut FrameWriter,
        messages: Vec<PeerMessage>,
    ) -> Result<(), TransportError> {
        let (mut unsent, mut byte_count) = (&messages[..], 0);
        while let Some(kind) = unsent.first().map(PeerMessage::kind)
            && let Some(frame) = PeerFrame::take_next(&mut unsent, self.compresses)
        {
            match writer.push(&frame) {
                Ok(length) => byte_count += length,
                Err(error) => tracing::error!("cannot send {kind} to node {}: {error}", self.peer),
            }
            if writer.is_full() {
                self.flush_frames(writer).await?;
            }
        }
        self.context.metrics.messages_sent.add(messages.len());
        self.context.metrics.network_bytes_sent.add(byte_count);
        if self.batches.is_empty() {
            self.flush_frames(writer).await?;
        }
        if let Some(interval_count) = messages.last().and_then(PeerMessage::count_heartbeat_intervals) {
            self.context.keepalive_schedule.record_heartbeat(self.peer, interval_count, Instant::now());
        }
        Ok(())
    }

    /// Keepalives continue while heartbeats wait for the network, which is no stall of the core's thread.
    async fn flush_frames(&mut self, writer: &mut FrameWriter) -> Result<(), TransportError> {
        let mut flush = pin!(writer.flush());
        loop {
            match timeout(STALL_TIMEOUT / 4, &mut flush).await {
                Ok(result) => return result,
                Err(_) if self.lane == CONSENSUS_LANE => {
                    self.context.keepalive_schedule.record_heartbeat(self.peer, 0, Instant::now())
                }
                Err(_) => {}
            }
        }
    }

    fn discard_batch(&self, batch: Batch) {
        self.quota.release(batch.reserved_bytes);
        self.context.metrics.messages_dropped.add(batch.messages.len());
    }

    fn log_failure(&self, error: &TransportError) {
        if error.is_protocol_violation() && (self.failure_count + 1).is_power_of_two() {
            tracing::warn!("cannot send to node {}: {error}", self.peer);
        } else if self.failure_count == 0 {
            tracing::info!("cannot send to node {} on lane {}: {error}", self.peer, self.lane);
        }
    }
}
